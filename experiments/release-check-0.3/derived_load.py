"""Usage: derived_load.py DIRECTORY DURATION_S SCALE THREAD_COUNT SEED USER_FILE...

Several users' runs that derive from earlier runs, by `reuse`, `retry` and `get_output`.
"""

import collections
import contextlib
import dataclasses
import json
import os
import random
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import caravel
from tests.faults.harness import graphs
from tests.faults.harness.records import CLUSTER_KEY
from tests.faults.harness.values import compute_token, decode_value, encode_value
from tests.support import wait_until

RUN_TIMEOUT_S = 150
DELETION_TIMEOUT_S = 30
TRANSIENT_ERRORS = (caravel.ClusterUnavailableError, caravel.ClusterOverloadedError)


@dataclasses.dataclass(frozen=True)
class Step:
    key: str
    number: int
    inputs: tuple
    size: int
    duration_s: float
    kind: str
    is_checkpoint: bool


def decode_array(array):
    return decode_value(array.tobytes())


def compute_step(step, inputs):
    decoded = [decode_array(array) for array in inputs]
    for array in inputs:
        array[::1000] = 0  # No other task may see this write.
    nonce = None if step.kind.startswith("deterministic") else int.from_bytes(os.urandom(4))
    provenance = {entry for _, entries in decoded for entry in entries}
    provenance |= set() if nonce is None else {(step.number, nonce)}
    token = compute_token(step.key, step.number, [token for token, _ in decoded], nonce)
    time.sleep(step.duration_s)
    return np.frombuffer(encode_value(token, provenance, step.size), np.uint8).copy()


def compute_random_step(step, inputs):
    return compute_step(step, inputs)


def return_parts(step, inputs):
    """Return a fan-out whose literals differ in each execution."""
    parts = np.array_split(compute_step(step, inputs), 2 + os.urandom(1)[0] % 4)
    copy_array = caravel.task(np.copy, retries=0)
    return caravel.task(np.concatenate, retries=0).bind([copy_array.bind(part) for part in parts])


def decode_arrays(arrays):
    time.sleep(0.3)
    return [decode_array(array) for array in arrays]


FUNCTIONS = {
    "deterministic": compute_step,
    "random": compute_random_step,
    "graph": return_parts,
    "deterministic graph": return_parts,
}


def generate_steps(generator, scale):
    width = generator.randint(3, 12)
    shapes = [
        graphs.build_fork_join(width),
        graphs.build_reduction(width),
        graphs.build_layers(min(width, 5), generator=generator),
    ]
    sizes = [0, 700, 6000, 70_000, 300_000, int(150_000 * scale), int(1_500_000 * scale)]
    kind_weights = generator.choice([[3, 0, 0, 1], [4, 0, 1, 0], [3, 2, 0, 0], [3, 1, 1, 1]])
    key = generator.randbytes(6).hex()
    return [
        Step(
            key,
            number,
            tuple(inputs),
            generator.choices(sizes, [2, 3, 3, 3, 3, 3, 0.5])[0],
            generator.choice([0, 0, 0.02, 0.1, 0.8]),
            generator.choices(list(FUNCTIONS), kind_weights)[0],
            generator.random() < 0.3,
        )
        for number, inputs in enumerate(generator.choice(shapes))
    ]


def list_outputs(steps):
    consumed = {number for step in steps for number in step.inputs}
    return [step.number for step in steps if step.number not in consumed or step.number % 7 == 3]


def build_nodes(steps):
    nodes = []
    for step in steps:
        function = caravel.task(FUNCTIONS[step.kind], retries=0, checkpoint=step.is_checkpoint)
        nodes.append(function.bind(step, [nodes[number] for number in step.inputs]))
    return [nodes[number] for number in list_outputs(steps)]


def check_result(steps, decoded):
    provenance = {entry for _, entries in decoded for entry in entries}
    nonces = dict(provenance)
    assert len(nonces) == len(provenance), f"two values of one task: {sorted(provenance)}"
    tokens = []
    for step in steps:
        inputs = [tokens[number] for number in step.inputs]
        tokens.append(compute_token(step.key, step.number, inputs, nonces.get(step.number)))
    expected = [tokens[number] for number in list_outputs(steps)]
    assert [token for token, _ in decoded] == expected, f"{decoded=} {expected=}"


class DerivedLoad:
    def __init__(self, directory, user_files, scale):
        self.counts, self.results = collections.Counter(), []
        self._finish_times = {}  # Of the runs in `results`, by ID.
        self._clients = [caravel.connect(path) for path in user_files]
        self._path, self._scale = Path(directory) / "derived.jsonl", scale

    def append_record(self, event, **fields):
        self.counts[event] += 1
        with self._path.open("a") as file:
            file.write(json.dumps({"event": event, "time": time.time(), **fields}) + "\n")

    def call_with_retries(self, function, *arguments, **options):
        deadline = time.monotonic() + RUN_TIMEOUT_S
        while True:
            try:
                return function(*arguments, **options)
            except TRANSIENT_ERRORS as error:
                self.append_record("transient error", message=str(error))
                assert time.monotonic() < deadline, f"no answer in {RUN_TIMEOUT_S=}"

    def complete_run(self, run, steps):
        for _ in range(6):
            try:
                streamed = dict(run.iter_completed(RUN_TIMEOUT_S))
            except caravel.RunFailedError as error:
                kind = self.call_with_retries(run.get_info).failure.failure.kind
                self.append_record(f"failed: {kind}", run_id=run.id, message=str(error)[:600])
                is_random = error.task_name == "compute_random_step"
                if kind != "cancelled" and not (kind == "digest_mismatch" and is_random):
                    raise
                run = self.call_with_retries(run.retry, idempotency_key=run.id)
                self.append_record("retry", run_id=run.id)
                continue
            decoded = [decode_array(array) for array in run.result(RUN_TIMEOUT_S)]
            self.append_record("result", run_id=run.id, decoded=decoded)
            check_result(steps, decoded)
            assert decoded == [decode_array(streamed[path]) for path in sorted(streamed)], run.id
            tasks = self.call_with_retries(run.list_tasks)
            self.counts["tasks reused"] += sum(task.is_reused for task in tasks)
            self.counts["outputs restored"] += sum(task.restore_count for task in tasks)
            self.counts["random outputs restored"] += sum(
                task.restore_count for task in tasks if task.name == "compute_random_step"
            )
            return run, decoded
        raise AssertionError(f"6 attempts failed, the last before run_id={run.id}")

    def delete_run(self, run):
        with contextlib.suppress(caravel.RunNotFoundError):
            self.call_with_retries(run.cancel)
            self.call_with_retries(run.delete)
        self.append_record("delete", run_id=run.id)

    def submit_steps(self, client, steps, reuse=None):
        run = self.call_with_retries(client.submit, build_nodes(steps), reuse=reuse)
        rows = [dataclasses.astuple(step) for step in steps]
        self.append_record("submit", run_id=run.id, reuse=reuse and reuse.id, steps=rows)
        return run

    def execute_sequence(self, generator):
        client, other_client = generator.sample(self._clients, 2)
        steps = generate_steps(generator, self._scale)
        first_run = self.submit_steps(client, steps)
        source_state = generator.choice(["completed", "completed", "running", "cancelled"])
        time.sleep(generator.uniform(0, 0.8))
        if source_state == "cancelled" or generator.random() < 0.2:
            self.call_with_retries(first_run.cancel)
        if source_state == "completed":
            first_run, _ = self.complete_run(first_run, steps)
        edited = generator.choice(steps)
        steps[edited.number] = dataclasses.replace(edited, key=edited.key + "edited")
        run = self.submit_steps(client, steps, first_run)
        self.delete_run(first_run)
        run, expected = self.complete_run(run, steps)
        with contextlib.suppress(caravel.PermissionDeniedError):
            self.call_with_retries(other_client.get_run, run.id).result(RUN_TIMEOUT_S)
            raise AssertionError(f"another user read run_id={run.id}")
        if generator.random() < 0.4:
            self._finish_times[run.id] = self.call_with_retries(run.get_info).finished_at
            self.results.append((client, run, expected))
            return
        earlier = [item[1:] for item in self.results if item[0] is client][-2:]
        sources = [(run, expected), *earlier]
        nodes = [self.call_with_retries(source.get_output, 0) for source, _ in sources]
        outputs = [caravel.task(decode_arrays, retries=0).bind(nodes), nodes[0]]
        last_run = self.call_with_retries(client.submit, outputs)
        self.append_record("get_output", run_id=last_run.id, sources=[s.id for s, _ in sources])
        self.delete_run(run)
        decoded, array = last_run.result(RUN_TIMEOUT_S)
        assert decoded == [values[0] for _, values in sources], last_run.id
        assert decode_array(array) == expected[0], last_run.id

    def reread_result(self, _, run, expected):
        assert [decode_array(array) for array in run.result(RUN_TIMEOUT_S)] == expected, run.id
        self.append_record("reread", run_id=run.id)

    @contextlib.contextmanager
    def accept_deleted_run(self):
        """Suppress a `RunNotFoundError` only if `delete --older-than` rightly reported that run."""
        try:
            yield
        except caravel.RunNotFoundError as error:
            run_id = next((item for item in list(self._finish_times) if item in str(error)), None)
            if run_id is None:
                raise
            # The operator records a deletion after it has ended.
            wait_until(lambda: self.is_deleted(run_id), DELETION_TIMEOUT_S, interval_s=0.5)
            self.append_record("deleted by the operator", run_id=run_id)

    def is_deleted(self, run_id):
        for path in self._path.parent.glob("clients-*.records"):
            for line in path.read_text().splitlines():
                key, _, text = line.partition(" ")
                if key == CLUSTER_KEY and run_id in text:
                    with contextlib.suppress(json.JSONDecodeError):  # It is being written.
                        record = json.loads(text)
                        if run_id in record.get("run_ids", ()):
                            return self._finish_times[run_id] < record["finished_before"]
        return False

    def record_violation(self, function, *arguments):
        try:
            with self.accept_deleted_run():
                function(*arguments)
        except Exception:
            self.append_record("violation", traceback=traceback.format_exc())
            print(time.strftime("%X"), traceback.format_exc()[-1800:], flush=True)

    def run_threads(self, duration_s, thread_count, seed):
        deadline = time.monotonic() + duration_s

        def repeat_sequences(index):
            generator = random.Random(f"{seed} {index}")
            while time.monotonic() < deadline:
                self.record_violation(self.execute_sequence, generator)

        with ThreadPoolExecutor(thread_count) as pool:
            list(pool.map(repeat_sequences, range(thread_count)))
            for result in self.results:
                pool.submit(self.record_violation, self.reread_result, *result)
        for client in self._clients:
            client.close()
        print("derived:", dict(self.counts), flush=True)


if __name__ == "__main__":
    load = DerivedLoad(sys.argv[1], sys.argv[6:], float(sys.argv[3]))
    load.run_threads(float(sys.argv[2]), int(sys.argv[4]), sys.argv[5])
    sys.exit(bool(load.counts["violation"]))
