"""Run a campaign on a copy of the source with seeded bugs: seed_bugs.py CASE DIRECTORY

The exit code is 0 if the report has the expected text of each bug.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
AUTOMATED = "--automated --workers 2 --duration 35 --fault-count 0 --concurrency 6 --run-timeout 45"
COMBINED = "--combined --workers 5 --duration 50 --fault-count 0 --concurrency 10 --run-timeout 150"
FEATURES = "--features --workers 3 --duration 70 --fault-count 0 --concurrency 6 --run-timeout 60"
POLICY = "cluster/autoscaling/policy.py"

# A bug is a file, a text, its replacement, and the text that the report must then have.
CASES = {
    "automated": (
        AUTOMATED,
        (
            "worker/execution/gpu_devices.py",
            "self._devices = devices",
            "self._devices = ('0',) * len(devices)",
            "two tasks held device",
        ),
        (
            POLICY,
            "return min(target_count, settings.max_worker_count)",
            "return min(target_count, settings.max_worker_count + 2)",
            "the pool had worker_count",
        ),
        (
            "cluster/autoscaling/autoscaler.py",
            "is_complete=len(reports) == len(self._router.shards)",
            "is_complete=True",
            "a worker left while",
        ),
        (
            "http_api/endpoints.py",
            "requests.read_idempotency_key(request)",
            "None",
            "is not both stored and confirmed",
        ),
        (
            "http_api/schemas.py",
            "committed_count=info.committed_count",
            "committed_count=info.committed_count // 2 * 2",
            "P4: ",
        ),
    ),
    "last-worker": (
        AUTOMATED + " --shards 1",
        (POLICY, "int(has_tasks),", "1,", "outlives all runs"),
        (
            "http_api/endpoints.py",
            "memoryview(body)",
            "memoryview(bytes(body).replace(b'zz', b'zy'))",
            "differs from the sequential result",
        ),
    ),
    "combined": (
        COMBINED,
        (
            "store/leader/key_transfers.py",
            "self._shard_index, page.rows, is_last",
            "self._shard_index, [], is_last",
            '"key: ',
        ),
        (
            "store/pipelines/table.py",
            "next_run_at=command.next_run_at,",
            "next_run_at=command.next_run_at + 2 * (command.due_at % 14 < 2),",
            "schedule: ",
        ),
        (
            "worker/scheduling/quotas.py",
            "<= task.run.granted_slot_count",
            "<= task.run.granted_slot_count + 2",
            "quota: ",
        ),
        (
            "worker/scheduling/suspension_policy.py",
            "template.is_preemptible",
            "True",
            "suspension: ",
        ),
    ),
    "second-attempts": (
        COMBINED + " --duration 120",
        (
            "worker/execution/executor_pool.py",
            "def stop_task(self, spec: TaskSpec) -> bool:\n",
            "def stop_task(self, spec: TaskSpec) -> bool:\n        return False\n",
            "file: ",
        ),
        (
            "store/runs/second_attempts.py",
            "    return result\n",
            "    result.is_confirmed = command.is_confirmation\n    return result\n",
            "file: ",
        ),
    ),
    "items": (
        FEATURES,
        (
            "graph/item_edges.py",
            "key_ids = list(map(self._key_ids.__getitem__, row))",
            "key_ids = [self._key_ids[x] // 4 * 4 for x in row]",
            "differs from the sequential result",
        ),
        (
            "store/leader/blob_pins.py",
            "self._add_command(RemovePins(message.pin_ids))",
            "pass",
            "leak: ",
        ),
    ),
    "failures": (
        FEATURES,
        (
            "store/runs/retry_records.py",
            "if not record.tainted_indices:",
            "if True:",
            "P2: ",
        ),
    ),
    # Its reads time out for long. `python -m tests.faults.harness check` finds the bug earlier.
    "stripes": (
        FEATURES + " --frequent-maintenance",
        (
            "protocol/tasks.py",
            "split_blob_id(blob_id) if self.stripes",
            "split_blob_id(blob_id)[1:] if self.stripes",
            "P4: ",
        ),
    ),
    # Only check_locks.py detects this one, in the records that remain.
    "packages": (
        FEATURES + " --duration 120",
        (
            "worker/scheduling/installs.py",
            "                text, lock = result.locked_packages\n",
            "                text, lock = result.locked_packages\n"
            "                lock = complete_lock(text, '', outcome_texts[-1]) or lock\n",
            "derives from two outputs",
        ),
        (
            "worker/scheduling/installs.py",
            "            worker_id, request_id =",
            "            outcome_texts.append(outcome)\n            worker_id, request_id =",
            "derives from two outputs",
        ),
        (
            "worker/scheduling/installs.py",
            "        run, spec = task.run, task.spec\n",
            "        from caravel.protocol.package_locks import complete_lock\n"
            "        run, spec, outcome_texts = task.run, task.spec, []\n"
            "        if template is spec.template:\n"
            "            template = replace(template, package_lock='')\n",
            "derives from two outputs",
        ),
    ),
}


def main(case, directory):
    options, *bugs = CASES[case]
    source = shutil.copytree(ROOT / "src", directory / "src")
    for name, text, replacement, _ in bugs:
        content = (path := source / "caravel" / name).read_text()
        assert content.count(text) == 1, f"{name} has {content.count(text)} copies of {text=}"
        path.write_text(content.replace(text, replacement))
    command = [sys.executable, "-m", "tests.faults.harness", "campaign", *options.split()]
    command += ["--directory", directory / "records", "--time-margin", "150", "--seed", "6200"]
    environment = os.environ | {"PYTHONPATH": str(source)}
    report = subprocess.run(command, env=environment, cwd=ROOT, stdout=subprocess.PIPE, text=True)
    print(report.stdout)
    detections = {expected: expected in report.stdout for *_, expected in bugs}
    print(f"{detections=}")
    return not all(detections.values())


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], Path(sys.argv[2]).absolute()))
