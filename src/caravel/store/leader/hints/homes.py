"""Records where workers have placed a run's groups, and tells those homes about early inputs.

A join's home is its collector: it fetches each input as that commits. The leader chooses no home.
"""

import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MAX_NARROW_DEGREE, MIB, SEGMENT_TASK_COUNT
from caravel.protocol.placement import LINK_WEIGHT, InputSummary
from caravel.protocol.tasks import OutputReference, TaskSpec
from caravel.store.leader.hints.groups import RunGroups
from caravel.store.runs.run import ActiveRun

# A narrow join with fewer bytes fetches them sooner than it could move to a collector.
MIN_COLLECTED_SIZE = 4 * MIB
REOPEN_INTERVAL_S = 0.1  # A join without a collector is announced again after this time.
MAX_SAMPLED_INPUT_COUNT = 1024  # So an announcement takes far less than that.
MAX_OPENED_JOINS_PER_INPUT = 4

# By collector: one of the joins that it collects, and the outputs to fetch, by task index.
Routes = dict[WorkerId, tuple[int, dict[int, OutputReference]]]


class RunHomes:
    def __init__(
        self, run: ActiveRun, groups: RunGroups, estimate_size: Callable[[int], float]
    ) -> None:
        self.collectors: dict[int, WorkerId] = {}  # By uncommitted join.
        self.wide_collectors: dict[WorkerId, None] = {}  # Those of all its wide joins so far.
        self._homes: dict[int, WorkerId] = {}  # By group index.
        self._split_group_indices: set[int] = set()  # A task of each has run away from its home.
        self._reopen_times: dict[int, float] = {}  # By announced join.
        self._run = run
        self._groups = groups
        self._estimate_size = estimate_size

    def set_home(self, group_index: int, worker_id: WorkerId) -> None:
        self._homes[group_index] = worker_id

    def remove_worker(self, worker_id: WorkerId) -> None:
        for table in (self._homes, self.collectors):
            for key in [key for key, value in table.items() if value == worker_id]:
                del table[key]

    def find_home(self, task_index: int) -> WorkerId | None:
        """A task follows its inputs from its group, so each part of a split group stays whole."""
        groups, run = self._groups, self._run
        group_index = groups.group_indices[task_index]
        if not groups.local_input_counts[task_index]:
            return self._find_only_producer(task_index) or self._homes.get(group_index)
        if collector := self.collectors.get(task_index):
            return collector
        input_indices = run.get_inputs(task_index)
        if len(input_indices) == 1:
            return self._find_expected_worker(input_indices[0])
        sizes: defaultdict[WorkerId, float] = defaultdict(float)
        for index in input_indices:
            if worker_id := self._find_expected_worker(index):
                size = self._estimate_size(index) + 1
                if groups.group_indices[index] == group_index:
                    sizes[worker_id] += LINK_WEIGHT * size
                elif run.record.pending_reader_counts[index] == 1:
                    sizes[worker_id] += size
        return max(sizes, key=sizes.__getitem__, default=None)

    def annotate_successors(self, spec: TaskSpec, worker_id: WorkerId) -> None:
        """Set the fields of `spec` that describe its successors. `worker_id` owns the task."""
        run = self._run
        successors = run.graph.get_successors(spec.task_index)
        if len(successors) > MAX_NARROW_DEGREE:
            spec.successor_probability = 1.0
            return
        for successor in successors:
            pending_count = run.record.pending_input_counts[successor]
            spec.successor_share += 1 / max(pending_count, 1)
            if pending_count == 1:
                spec.successor_probability = 1.0
                if (
                    1 < run.graph.count_inputs(successor) <= MAX_NARROW_DEGREE
                    and successor not in self.collectors
                    and (outputs := self.list_remote_inputs(successor, worker_id))
                    and self.find_home(successor) in (worker_id, None)
                    and spec.template.get_selector() == run.get_template(successor).get_selector()
                ):
                    spec.sibling_outputs += outputs
            elif pending_count and not spec.successor_probability:
                spec.successor_probability = 1 / pending_count

    def measure_collected_size(self, task_index: int) -> int:
        """Return the bytes that a ready join's collector was told about and does not hold."""
        record, collector = self._run.record, self.collectors[task_index]
        return sum(
            output.size
            for output in self.list_remote_inputs(task_index, collector)
            if (commit := record.commits[output.task_index])
            and commit.log_index != record.ready_indices[task_index]
        )

    def list_remote_inputs(self, task_index: int, worker_id: WorkerId) -> list[OutputReference]:
        """Omit the outputs in parts, of which a task fetches its own when it is ready."""
        outputs = map(self._run.record.outputs.__getitem__, self._run.get_inputs(task_index))
        return [x for x in outputs if x and x.holder not in (None, worker_id) and not x.parts]

    def summarize_expected_inputs(self, task_index: int, default_size: int) -> list[InputSummary]:
        """Return the bytes of a waiting join's inputs that each worker holds or will produce.

        An input whose function has never run counts `default_size`.
        """
        sizes: Counter[WorkerId | None] = Counter()
        input_indices = self._run.get_inputs(task_index)
        step = math.ceil(len(input_indices) / MAX_SAMPLED_INPUT_COUNT)
        for index in input_indices[::step]:
            size = int(self._estimate_size(index)) or default_size
            sizes[self._find_expected_worker(index)] += step * size
        return [InputSummary(-1, holder, size, 1) for holder, size in sizes.most_common()]

    def record_commit(self, task_index: int, worker_id: WorkerId) -> WorkerId | None:
        """Return the task's collector, if it had one."""
        group_index = self._groups.group_indices[task_index]
        if self._homes.setdefault(group_index, worker_id) != worker_id:
            self._split_group_indices.add(group_index)
        if self._reopen_times:
            self._reopen_times.pop(task_index, None)
        return self.collectors.pop(task_index, None) if self.collectors else None

    def route_output(
        self, output: OutputReference, can_collect: Callable[[WorkerId, int], bool]
    ) -> tuple[Routes, list[int]]:
        """Return the outputs that each collector should fetch now, and the joins that need one."""
        run, groups = self._run, self._groups
        routes: Routes = {}
        opened_indices: list[int] = []
        successors = run.get_successors(output.task_index)
        for join_index in successors[:SEGMENT_TASK_COUNT]:  # The others fetch it when ready.
            if not run.record.pending_input_counts[join_index]:
                continue
            input_count = run.graph.count_inputs(join_index)
            local_count = groups.local_input_counts[join_index]
            group_index = groups.group_indices[join_index]
            if local_count == input_count and group_index not in self._split_group_indices:
                continue
            if (home := self.find_home(join_index)) and not can_collect(home, join_index):
                self.collectors.pop(join_index, None)
                if self._homes.get(group_index) == home:
                    del self._homes[group_index]
                home = None
            # The readers of a broadcast get their homes together, when they are ready.
            if home is None and len(successors) <= MAX_NARROW_DEGREE and not local_count:
                is_wide = input_count > MAX_NARROW_DEGREE
                if is_wide or input_count * output.size >= MIN_COLLECTED_SIZE:
                    opened_indices.append(join_index)
                elif (owner := self._find_last_committer(join_index)) and can_collect(
                    owner, join_index
                ):
                    home = owner
            if home is None:
                continue
            if self.collectors.get(join_index) != home:
                outputs = self.list_remote_inputs(join_index, home)
                if input_count > MAX_NARROW_DEGREE:  # So that its inputs are listed only once.
                    self.collectors[join_index] = home
            else:
                outputs = [output] if output.holder != home else []
            for item in outputs:
                self.collectors[join_index] = home
                routes.setdefault(home, (join_index, {}))[1][item.task_index] = item
        return routes, self._select_due_joins(opened_indices) if opened_indices else []

    def accept_collector(self, join_index: int, worker_id: WorkerId) -> bool:
        """Make `worker_id` the home of an announced join, unless that has one or is ready."""
        if self._reopen_times.pop(join_index, None) is None:
            return False
        if self.find_home(join_index) or not self._run.record.pending_input_counts[join_index]:
            return False
        self._homes[self._groups.group_indices[join_index]] = self.collectors[join_index] = (
            worker_id
        )
        return True

    def _select_due_joins(self, join_indices: list[int]) -> list[int]:
        now, times = time.monotonic(), self._reopen_times
        indices = [index for index in join_indices if now >= times.get(index, -math.inf)]
        del indices[MAX_OPENED_JOINS_PER_INPUT:]
        times.update(dict.fromkeys(indices, now + REOPEN_INTERVAL_S))
        return indices

    def _find_only_producer(self, join_index: int) -> WorkerId | None:
        """Return the worker that has or will have every input of a narrow join, its only reader.

        On any other worker the join would move all of them, and they would wait for that one.
        """
        run = self._run
        if not 1 < run.graph.count_inputs(join_index) <= MAX_NARROW_DEGREE:
            return None
        input_indices, reader_counts = run.get_inputs(join_index), run.record.pending_reader_counts
        worker_id = self._find_expected_worker(input_indices[0])
        for index in input_indices:
            if reader_counts[index] != 1 or self._find_expected_worker(index) != worker_id:
                return None
        return worker_id

    def _find_last_committer(self, join_index: int) -> WorkerId | None:
        """Return the owner of the join's only uncommitted input, unless that is a broadcast."""
        record = self._run.record
        if record.pending_input_counts[join_index] == 1:
            for index in self._run.get_inputs(join_index):
                is_broadcast = record.pending_reader_counts[index] > MAX_NARROW_DEGREE
                if not (record.outputs[index] or is_broadcast) and index in record.assignments:
                    return record.assignments[index].owner
        return None

    def _find_expected_worker(self, task_index: int) -> WorkerId | None:
        record = self._run.record
        if (assignment := record.assignments.get(task_index)) and assignment.owner:
            return assignment.owner
        if (output := record.outputs[task_index]) and output.holder:
            return output.holder
        if output and output.inline_data is not None and (commit := record.commits[task_index]):
            return commit.worker_id
        return self._homes.get(self._groups.group_indices[task_index])
