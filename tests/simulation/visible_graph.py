"""The checker's model of a run's graph, which follows from the committed digests alone."""

import functools

from tests.simulation.workload import Behavior


class VisibleGraph:
    def __init__(self, workload):
        self.tasks = workload.tasks[: workload.plan_task_count]  # By index in the run.
        # By `Task.index`, as is `_result_indices`, whose values are those too.
        self._run_indices = {task.index: task.index for task in self.tasks}
        self._result_indices = {}

    def add_committed_expansions(self, record):
        """Return how many are new."""
        expansions = record.expansions[len(self._result_indices) :]
        for expansion in expansions:
            parent = self.tasks[expansion.parent_index]
            assert parent.index not in self._result_indices, "P2: a task expanded twice"
            for task in parent.returned_graphs[record.outputs[expansion.parent_index].digest]:
                self._run_indices[task.index] = len(self.tasks)
                self.tasks.append(task)
            self._result_indices[parent.index] = self.tasks[-1].index
        assert len(record.outputs) == len(self.tasks), "P2: the run has tasks of another graph"
        return len(expansions)

    def resolve_indices(self, workload_indices):
        """Return the run's index of the task that computes the value of each."""
        run_indices = []
        for index in workload_indices:
            result_index = index
            while result_index in self._result_indices:
                result_index = self._result_indices[result_index]
            run_indices.append(self._run_indices[result_index])
        return run_indices

    def compute_sequential_digests(self):
        """Return the digest of each task that depends on deterministic functions only."""

        @functools.cache
        def compute_digest(task_index):
            task = self.tasks[task_index]
            digests = list(map(compute_digest, self.resolve_indices(task.inputs)))
            is_unknown = task.behavior in (Behavior.NONDETERMINISTIC, Behavior.RETURNS_GRAPH)
            return None if is_unknown or None in digests else task.compute_digest(digests, None)

        digests = map(compute_digest, range(len(self.tasks)))
        return {index: digest for index, digest in enumerate(digests) if digest}
