"""Graphs whose attempts stall and write files, for runs with second attempts."""

from tests.faults.harness.tasks import compute_value_digest

_MAX_STALLING_TASK_COUNT = 3  # Per run.


def add_stalls(graph):
    """Only an inline output is never recomputed, which would write its file again."""
    if graph.kind == "deterministic":
        graph.kind = "inline"
        for task in graph.tasks[-_MAX_STALLING_TASK_COUNT:] if len(graph.tasks) < 40 else ():
            task.function, task.payload_size = "stall_and_write", 0


def check_written_files(client, directory, runs):
    """Yield each file of a completed run, and whether it has its task's committed output."""
    for key, run_id in runs:
        paths = list(directory.glob(f"written-{key}-*"))
        if paths and client.read_status(key, run_id)["status"] == "completed":
            digests = {digest for _, digest, _, _ in client.read_tasks(key, run_id)["tasks"]}
            for path in paths:
                yield (
                    path,
                    not digests.isdisjoint(compute_value_digest(path.read_bytes()).split("/")),
                )
