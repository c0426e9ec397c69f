"""Usage: contract_load.py DIRECTORY DURATION_S SEED CLOCK_MARGIN_S USER_FILE...

Checks per-task seeds, `max_concurrency`, usage and the isolation of clients' code. Each user file
gets one process, whose sequential runs are that user's only ones.
"""

import collections
import hashlib
import json
import multiprocessing
import os
import random
import sys
import time
import traceback
from pathlib import Path

import numpy as np

import caravel

RUN_TIMEOUT_S = 200
RUNS_PER_CLIENT = 3
TRANSIENT_ERRORS = (caravel.ClusterUnavailableError, caravel.ClusterOverloadedError)
CODE_TAG = ""  # Every client has the same function names and bodies, and its own tag.


def check_executor(client_id, expected_tag):
    """A variable of the interpreter outlives each task, and only its executor's exit resets it."""
    first_client_id = vars(sys).setdefault("first_client_id", client_id)
    assert first_client_id == client_id, f"{client_id=} has the executor of {first_client_id=}"
    assert expected_tag == CODE_TAG, f"{expected_tag=} runs with {CODE_TAG=}"


def draw_array(identity, size, duration_s, inputs):
    """The first two items are this task's draws, and the third has those of all its ancestors."""
    if get_process_name() != identity[0]:
        check_executor(*identity[1:])
    array = np.random.randint(1 << 62, size=size)
    array[0] = random.getrandbits(62)
    digest = hashlib.sha256(b"".join(item.tobytes() for item in inputs)).digest()
    array[2] = int.from_bytes(digest[:7])
    if get_process_name() != identity[0]:
        time.sleep(duration_s)
    return array


def get_process_name():
    return f"{os.uname().nodename} {os.getpid()} {os.getppid()}"


def return_draws(identity, size, duration_s, inputs):
    draw = caravel.task(draw_array, retries=0)
    parts = [draw.bind(identity, size, duration_s, inputs) for _ in range(random.randint(1, 4))]
    return draw.bind(identity, size, 0, parts)


def call_service(identity, duration_s, array):
    check_executor(*identity[1:])
    started_at = time.time()
    time.sleep(duration_s)
    return started_at, time.time(), int(array[1])


def return_calls(identity, limit, array):
    call = caravel.task(call_service, retries=0, max_concurrency=limit)
    return [call.bind(identity, 0.05, array) for _ in range(3)]


def build_seeded_nodes(generator, identity):
    nodes, layer = [], []
    for _ in range(generator.randint(1, 4)):
        previous, layer = layer, []
        for _ in range(generator.choice([1, 3, 8, 24])):
            function = generator.choices([draw_array, return_draws], [6, 1])[0]
            size = generator.choice([3, 100, 100, 5000, 60_000])
            inputs = generator.sample(previous, min(len(previous), generator.choice([1, 1, 3, 24])))
            arguments = identity, size, generator.choice([0, 0.02, 0.3]), inputs
            layer.append(caravel.task(function, retries=0).bind(*arguments))
        nodes += layer
    return [*layer, *generator.sample(nodes, min(len(nodes), 2))]


def seed_generators(seed):
    random.seed(seed)
    np.random.seed(seed)


def count_max_overlap(intervals, margin_s):
    events = [(start + margin_s, 1) for start, end in intervals if end - start > margin_s]
    events += [(end, -1) for start, end in intervals if end - start > margin_s]
    return int(np.cumsum([0, *(change for _, change in sorted(events))]).max())


def call_with_retries(function, *arguments, **options):
    deadline = time.monotonic() + RUN_TIMEOUT_S
    while True:
        try:
            return function(*arguments, **options)
        except TRANSIENT_ERRORS:
            assert time.monotonic() < deadline, f"no answer in {RUN_TIMEOUT_S=}"


class ContractLoad:
    def __init__(self, directory, user_file, seed, clock_margin_s):
        self.counts = collections.Counter()
        self._path, self._user_file = Path(directory) / "contract.jsonl", user_file
        self._generator = random.Random(f"{seed} {Path(user_file).stem}")
        self._clock_margin_s = clock_margin_s
        self._run_count = self._task_count = 0
        self._slot_s = 0.0

    def append_record(self, event, **fields):
        self.counts[event] += 1
        record = {"event": event, "user": Path(self._user_file).stem, "time": time.time(), **fields}
        with self._path.open("a") as file:
            file.write(json.dumps(record) + "\n")

    def finish_run(self, client, nodes, **options):
        run = client.submit(nodes, timeout=RUN_TIMEOUT_S, **options)
        self.append_record("submit", run_id=run.id)
        run.wait(RUN_TIMEOUT_S)
        tasks = call_with_retries(run.list_tasks)
        self._run_count += 1
        self._task_count += sum(bool(task.commit_index) and not task.is_reused for task in tasks)
        self.counts["outputs restored"] += sum(task.restore_count for task in tasks)
        self.counts["tasks taken over"] += sum(task.loss_count for task in tasks)
        return run, run.result(RUN_TIMEOUT_S)

    def check_seeds(self, client, identity):
        nodes, seed = build_seeded_nodes(self._generator, identity), self._generator.getrandbits(30)
        seed_generators(seed)
        expected = caravel.run_sequential(nodes)
        seed_generators(seed)
        run, arrays = self.finish_run(client, nodes)
        draws = [array[:3].tolist() for array in arrays]
        self.append_record("seeded result", run_id=run.id, seed=seed, draws=draws)
        assert all(map(np.array_equal, arrays, expected)), f"{run.id} differs from run_sequential"
        distinct_count = len({tuple(row) for row in draws})
        assert distinct_count == len(set(map(id, nodes))), f"{run.id} has equal {draws=}"
        assert len({row[1] for row in draws}) == distinct_count, f"{run.id} has equal {draws=}"
        return run

    def check_concurrency(self, client, identity):
        limit = self._generator.choice([1, 2, 5])
        call = caravel.task(call_service, retries=0, max_concurrency=limit)
        draw = caravel.task(draw_array, retries=0)
        arrays = [draw.bind(identity, 5000, 0.02, []) for _ in range(4)]
        calls = [call.bind(identity, 0.1, array) for array in arrays * limit]
        graphs = [caravel.task(return_calls).bind(identity, limit, array) for array in arrays[:2]]
        run, (arrays, rows, returned_rows) = self.finish_run(client, [arrays, calls, graphs])
        assert [row[2] for row in rows] == [array[1] for array in arrays * limit], run.id
        intervals = [row[:2] for group in [rows, *returned_rows] for row in group]
        overlap = count_max_overlap(intervals, self._clock_margin_s)
        self.append_record("limited result", run_id=run.id, limit=limit, intervals=intervals)
        self.counts["limits reached"] += overlap == limit
        assert overlap <= limit, f"{run.id} has {overlap=} above {limit=}"
        return run

    def check_usage(self, client):
        (row,) = call_with_retries(client.list_usage)
        self.append_record("usage", counts=[row.run_count, row.task_count], slot_s=row.slot_s)
        expected = self._run_count, self._task_count
        assert (row.run_count, row.task_count) == expected, f"{row=} {expected=}"
        assert row.slot_s >= self._slot_s - 1e-6, f"{row=} is below slot_s={self._slot_s}"
        self._slot_s = row.slot_s

    def use_client(self, client):
        global CODE_TAG
        client_id = os.urandom(6).hex()
        for _ in range(RUNS_PER_CLIENT):
            CODE_TAG = self._generator.choice(["a", "b", client_id])
            check = self._generator.choice([self.check_seeds] * 2 + [self.check_concurrency])
            run = check(client, (get_process_name(), client_id, CODE_TAG))
            if self._generator.random() < 0.5:
                self.check_usage(client)
            if self._generator.random() < 0.5:
                call_with_retries(delete_run, run)
            self.check_usage(client)

    def repeat_clients(self, duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline and self.counts["violation"] < 3:
            try:
                with caravel.connect(self._user_file) as client:
                    self.use_client(client)
            except Exception:
                self.append_record("violation", traceback=traceback.format_exc())
                print(time.strftime("%X"), traceback.format_exc()[-1800:], flush=True)
        return self.counts


def delete_run(run):
    try:
        run.delete()
    except caravel.RunNotFoundError:  # An earlier try succeeded.
        return


def run_user(user_file):
    load = ContractLoad(sys.argv[1], user_file, sys.argv[3], float(sys.argv[4]))
    return load.repeat_clients(float(sys.argv[2]))


if __name__ == "__main__":
    with multiprocessing.get_context("fork").Pool(len(sys.argv[5:])) as pool:
        counts = sum(pool.map(run_user, sys.argv[5:], 1), collections.Counter())
    print("contract:", dict(counts), flush=True)
    sys.exit(bool(counts["violation"]))
