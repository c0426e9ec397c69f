"""The estimates and the task order of one run."""

import heapq
import itertools
import time
from array import array
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import MAX_INLINE_OUTPUT_SIZE, MAX_PRIORITY
from caravel.protocol.placement import (
    GroupHint,
    InputSummary,
    RunSummary,
    TaskEstimate,
    TaskProfile,
)
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.time_slices import (
    SlicedCall,
    iterate_in_slices,
    pause_if_due,
)
from caravel.protocol.worker_messages import MemoryNeed
from caravel.store.leader.hints.groups import RunGroups
from caravel.store.leader.hints.homes import RunHomes
from caravel.store.leader.hints.running_work import RunningWork
from caravel.store.leader.hints.urgency import UserBacklog, compute_urgency_key
from caravel.store.runs.needs import is_mixed
from caravel.store.runs.record import is_segmented
from caravel.store.runs.run import ActiveRun

# Longer paths go first, so that a run ends evenly. A task yields one level per this many earlier
# tasks per slot, so that a wider run goes depth first and holds few outputs.
LOOKAHEAD_TASKS_PER_SLOT = 4
SUMMARY_LIFETIME_S = 0.05
# The memory that a run requires is computed again after this time per task.
MEMORY_NEED_LIFETIME_PER_TASK_S = 1e-4
# A run gets `MAX_PRIORITY` once its user's other runs have used the pool for this long, and for
# this multiple of its ideal duration and of the backlog that it met in that time.
MIN_STARVATION_S = 30.0
STARVATION_FACTOR = 10


class RunHints:
    def __init__(
        self,
        run: ActiveRun,
        backlog: UserBacklog,
        count_pool_slots: Callable[[], int],
        get_prior: Callable[[TaskTemplate], TaskEstimate],
        get_usual_size: Callable[[], float],
        start_call: Callable[[SlicedCall[Any]], object] = SlicedCall.finish,
    ) -> None:
        self._start_call = start_call
        self.run = run
        self.backlog = backlog
        self.groups = RunGroups(run.graph)
        self.homes = RunHomes(run, self.groups, self.estimate_output_size)
        self.estimates: list[TaskEstimate] = []  # By template index.
        self.work_s = 0.0  # The slot time of the uncommitted tasks.
        self.heights = array("I")  # By task index: the tasks on the longest path after it.
        self.is_chained = bytearray()  # By task index: it is the only input of its only successor.
        self.running_work = RunningWork()
        self.has_resource_needs = False
        self.is_mixed = False  # See `store.leader.needs`.
        self.has_item_readers = False
        self.max_slots, self._team = 0, ""  # See `RunSummary`.
        self.stages_per_task = 0.0
        self._count_pool_slots = count_pool_slots
        self._get_prior = get_prior
        self._get_usual_size = get_usual_size
        self._template_works_s: list[float] = []
        self._changed_template_indices: set[int] = set()  # Since the last summary.
        self._height_counts: list[int] = []  # Of the uncommitted tasks.
        # One task of each height stands for the longest path: its template, and their counts.
        self._path_templates: list[int] = []
        self._path_template_counts: Counter[int] = Counter()
        self._finished_path_s = self.finished_work_s = 0.0
        self._max_cluster_time_s = 0.0  # The time that its user's runs would take alone.
        self._initial_backlog_s = 0.0
        self._initial_finished_time_s = backlog.finished_time_s
        self._created_at = time.monotonic()
        self._summary_expiry_time = self._memory_need_expiry_time = 0.0
        self._required_size = 0
        self.positions: dict[int, float] = {}  # See `TaskSpec.position`. By returned task.
        self._position_steps: dict[int, float] = {}  # Between the tasks that a task returned.
        self._returned_indices: dict[int, list[int]] = {}  # By the task that returned them.
        self._later_indices = self._iterate_sequential_order()
        self._frontier_index = 0
        self._restores: list[tuple[float, int]] = []  # A heap of positions and task indices.
        self._peak_call: SlicedCall[None] | None = None
        self.indexing_call: SlicedCall[None] | None = None  # Until it is done, no task has hints.
        if is_segmented(run.record):
            self._add_new_templates()
            self.indexing_call = SlicedCall(self._index_run)
            start_call(self.indexing_call)
        else:
            self._index_run()

    def _index_run(self) -> None:
        """No command of the run may be applied meanwhile."""
        self.add_new_tasks()
        self.stages_per_task = 1 / (LOOKAHEAD_TASKS_PER_SLOT * self._count_pool_slots())
        for task_index in filter(self.run.record.outputs.__getitem__, self.run.record.assignments):
            self.add_restore(task_index)

    def set_quota(self, max_slots: int, team: str) -> bool:
        """Return whether it differs from the previous one."""
        if is_changed := (max_slots, team) != (self.max_slots, self._team):
            self.max_slots, self._team, self._summary_expiry_time = max_slots, team, 0.0
        return is_changed

    def add_restore(self, task_index: int) -> None:
        """Call this whenever a worker gets the restore, which may then wait for memory."""
        heapq.heappush(self._restores, (self.positions.get(task_index, task_index), task_index))

    def _add_new_templates(self) -> None:
        run, record = self.run, self.run.record
        for index in range(len(self.estimates), len(record.template_task_counts)):
            template = run.templates[index]
            prior = self._get_prior(template)
            self.estimates.append(TaskEstimate(index, prior.duration_s, prior.output_size))
            self._template_works_s.append(0.0)
            self.has_item_readers |= template.item_readers is not None
            self.has_resource_needs |= template.cpu_count > 1 or template.memory_size > 0
            self.is_mixed |= is_mixed([template])

    def add_new_tasks(self) -> None:
        """Cover the tasks and templates that the run has gained."""
        run, record, start = self.run, self.run.record, len(self.heights)
        task_count = len(record.outputs)
        self._add_new_templates()
        self.heights.frombytes(bytes(self.heights.itemsize * (task_count - start)))
        self.groups.add_tasks(range(start, task_count))
        self.is_chained += bytes(task_count - start)
        self._index_tasks(range(start, task_count))
        self._position_returned_tasks(range(max(start, record.plan.task_count), task_count))
        template_indices = set()
        for index in iterate_in_slices(range(start, task_count)):
            template_indices.add(template_index := run.get_template_index(index))
            if (commit := record.commits[index]) and (output := record.outputs[index]):
                self.estimates[template_index].add_sample(commit.duration_s, output.size)
        for template_index in sorted(template_indices):
            self._update_work(template_index)

    def _position_returned_tasks(self, task_indices: range) -> None:
        """Divide each parent's interval. In deep recursion positions tie, and indices decide."""
        get_parent_index = self.run.graph.get_parent_index
        for parent_index, group in itertools.groupby(task_indices, get_parent_index):
            pause_if_due()
            assert parent_index is not None
            indices = self._returned_indices[parent_index] = list(group)
            grandparent_index = get_parent_index(parent_index)
            width = 1.0 if grandparent_index is None else self._position_steps[grandparent_index]
            step = self._position_steps[parent_index] = width / len(indices)
            start = self.positions.get(parent_index, parent_index)
            self.positions.update({index: start + i * step for i, index in enumerate(indices)})

    def _index_tasks(self, task_indices: range) -> None:
        heights, counts = self.heights, self._height_counts
        graph, outputs = self.run.graph, self.run.record.outputs
        for index in iterate_in_slices(reversed(task_indices)):
            height = 0
            if successors := graph.get_successors(index):
                successor = successors[0]
                if len(successors) == 1:
                    height = heights[index] = heights[successor] + 1
                    self.is_chained[index] = graph.count_inputs(successor) == 1
                else:
                    height = max(map(heights.__getitem__, iterate_in_slices(successors))) + 1
                    heights[index] = height
            if outputs[index] is None:
                while height >= len(counts):
                    counts.append(0)
                    self._path_templates.append(graph.get_template_index(index))
                    self._path_template_counts[self._path_templates[-1]] += 1
                counts[height] += 1

    def estimate_output_size(self, task_index: int) -> float:
        if output := self.run.record.outputs[task_index]:
            return output.size
        return self.estimates[self.run.get_template_index(task_index)].output_size

    def build_group_hint(self, task_index: int, home: WorkerId | None) -> GroupHint:
        groups, homes = self.groups, self.homes
        end_index, first_task_count = groups.chain_ends[task_index], 0
        estimate = self.estimates[self.run.get_template_index(end_index)]
        end_size = joined_size = estimate.output_size
        if not estimate.sample_count:  # A split cannot be undone, so an unknown size is not small.
            joined_size = max(joined_size, self._get_usual_size())
        if not groups.local_input_counts[task_index]:
            first_task_count = groups.first_task_counts[groups.group_indices[task_index]]
        # The later tasks' functions have mostly not run, so the run's mean stands for them.
        mean_duration_s = self.work_s / max(self.run.remaining_task_count, 1)
        return GroupHint(
            home,
            groups.later_counts[task_index] * mean_duration_s,
            joined_size if groups.later_counts[end_index] else 0.0,
            first_task_count,
            homes.measure_collected_size(task_index) if task_index in homes.collectors else 0,
            end_size if end_index in self.run.graph.durable_indices else 0.0,
        )

    def build_profile(
        self, task_index: int, inputs: list[InputSummary], group: GroupHint
    ) -> TaskProfile:
        template = self.run.get_template(task_index)
        estimate = self.estimates[self.run.get_template_index(task_index)]
        return TaskProfile(
            estimate.duration_s,
            estimate.output_size,
            inputs,
            template.cpu_count,
            template.memory_size,
            self.run.list_excluded_workers(task_index),
            group,
            is_restore=self.run.record.outputs[task_index] is not None,
        )

    def record_commit(self, task_index: int, duration_s: float, output_size: int) -> TaskEstimate:
        estimate = self.estimates[self.run.get_template_index(task_index)]
        estimate.add_sample(duration_s, output_size)
        self._changed_template_indices.add(estimate.template_index)
        self.finished_work_s += duration_s * self.run.templates[estimate.template_index].cpu_count
        if (height := self.heights[task_index]) < len(self._height_counts):
            self._height_counts[height] -= 1
        return estimate

    def record_running_time(
        self, worker_id: WorkerId, template_index: int, elapsed_s: float
    ) -> None:
        """Count a long task before it commits, or its run would also take the next free slots."""
        estimate = self.estimates[template_index]
        estimate.duration_s = max(estimate.duration_s, elapsed_s / (estimate.sample_count + 1))
        if not estimate.sample_count or elapsed_s <= estimate.duration_s + 2 * estimate.deviation_s:
            cpu_count = self.run.templates[template_index].cpu_count
            self.running_work.add_task(worker_id, elapsed_s, cpu_count)  # A later task is a delay.
        self._update_work(template_index)

    def _update_work(self, template_index: int) -> None:
        record = self.run.record
        task_count = (
            record.template_task_counts[template_index]
            - record.template_commit_counts[template_index]
        )
        slot_count = task_count * self.run.templates[template_index].cpu_count
        work_s = slot_count * self.estimates[template_index].duration_s
        change_s = work_s - self._template_works_s[template_index]
        self._template_works_s[template_index] = work_s
        self.work_s += change_s
        self.backlog.work_s += change_s

    def get_summary(self, needs_update: bool = False) -> RunSummary:
        if (now := time.monotonic()) >= self._summary_expiry_time or needs_update:
            self._summary_expiry_time = now + SUMMARY_LIFETIME_S
            self._summary = self._build_summary()
        return self._summary

    def _build_summary(self) -> RunSummary:
        while self._changed_template_indices:
            self._update_work(self._changed_template_indices.pop())
        record, slot_count = self.run.record, self._count_pool_slots()
        slot_count = min(slot_count, self.max_slots or slot_count)  # That wait is not a delay.
        path_s = self._estimate_path_s()
        fair_work_s = self.backlog.compute_fair_work_s(
            self.work_s, self.finished_work_s, slot_count
        )
        cluster_time_s = (self.finished_work_s + self.backlog.compute_total_work_s()) / slot_count
        self._max_cluster_time_s = max(self._max_cluster_time_s, cluster_time_s)
        if time.monotonic() - self._created_at < MIN_STARVATION_S:
            self._initial_backlog_s = self._max_cluster_time_s
        task_count = max(self.run.remaining_task_count, 1)
        ready_share = max(len(record.assignments), 1) / task_count
        age_s = time.time() - record.submitted_at
        # `work_s` and `path_s` include what the running tasks have done, which is no delay.
        task_s, done_s = self.running_work.measure_totals_s()
        remaining_path_s = path_s - task_s / max(len(record.assignments), 1)
        duration_s = age_s + max(remaining_path_s, (self.work_s - done_s) / slot_count)
        bound_s = max(
            self._finished_path_s + path_s, (self.finished_work_s + self.work_s) / slot_count
        )
        # Against other users, a wait for the same user's runs is not a delay.
        fair_time_s = fair_work_s / slot_count
        finished_time_s = self.backlog.compute_recent_usage_s() + done_s / slot_count
        urgency_key = compute_urgency_key(
            fair_work_s,
            max(duration_s, age_s + fair_time_s - finished_time_s),
            max(bound_s, self._max_cluster_time_s, fair_time_s),
            ready_share,
        )
        return RunSummary(
            record.header.run_id,
            record.header.user,
            MAX_PRIORITY if self._is_starved(bound_s) else record.header.priority,
            urgency_key,
            task_count / slot_count,
            compute_urgency_key(self.work_s, duration_s, bound_s, ready_share),
            self.max_slots,
            self._team,
        )

    def _is_starved(self, bound_s: float) -> bool:
        """A backlog that is submitted at once keeps its priorities, however long it takes."""
        delay_s = self.backlog.finished_time_s - self._initial_finished_time_s
        max_delay_s = STARVATION_FACTOR * max(bound_s, self._initial_backlog_s)
        return delay_s > max(max_delay_s, MIN_STARVATION_S)

    def _estimate_path_s(self) -> float:
        """Return the duration of the longest path of uncommitted tasks."""
        template_counts = self._path_template_counts
        while self._height_counts and self._height_counts[-1] <= 0:
            self._height_counts.pop()
            template_index = self._path_templates.pop()
            template_counts[template_index] -= 1
            self._finished_path_s += self.estimates[template_index].duration_s
        return sum([self.estimates[i].duration_s * count for i, count in template_counts.items()])

    def build_memory_need(self, worker_count: int) -> MemoryNeed:
        if (now := time.monotonic()) >= self._memory_need_expiry_time:
            lifetime_s = MEMORY_NEED_LIFETIME_PER_TASK_S * len(self.heights)
            self._memory_need_expiry_time = now + lifetime_s
            if not is_segmented(self.run.record):
                self._update_required_size()
            elif self._peak_call is None or self._peak_call.is_done:
                self._peak_call = SlicedCall(self._update_required_size)
                self._start_call(self._peak_call)
        return MemoryNeed(self._find_frontier_index(), self._required_size // max(worker_count, 1))

    def _find_frontier_index(self) -> int:
        """Return the first owned restore, or else the first ready task that has never committed."""
        record = self.run.record
        while self._restores:
            task_index = self._restores[0][1]
            if (assignment := record.assignments.get(task_index)) and assignment.owner:
                return task_index
            heapq.heappop(self._restores)
        while self._frontier_index >= 0 and record.outputs[self._frontier_index]:
            self._frontier_index = next(self._later_indices, -1)
        if self._frontier_index in record.assignments:
            return self._frontier_index
        # That task has failed, or waits for a restore.
        return min(record.assignments, default=0)

    def _iterate_sequential_order(self) -> Iterator[int]:
        """Yield the tasks of the plan, each followed by those of the graph that it returned."""
        iterators: list[Iterator[int]] = [iter(range(self.run.record.plan.task_count))]
        while iterators:
            if (index := next(iterators[-1], None)) is None:
                iterators.pop()
                continue
            yield index
            if index in self._returned_indices:
                iterators.append(iter(self._returned_indices[index]))

    def _update_required_size(self) -> None:
        """Compute the peak size of a sequential execution. Meanwhile the run may gain tasks."""
        run, outputs = self.run, self.run.record.outputs
        task_count = len(self.heights)
        order = filter(task_count.__gt__, self._iterate_sequential_order())
        task_indices = array("I", iterate_in_slices(order))
        positions = array("I", [0]) * task_count
        for position, index in enumerate(iterate_in_slices(task_indices)):
            positions[index] = position
        released_sizes: dict[int, float] = {}  # By the position of the last reader.
        stored_size = peak_size = 0.0
        for position, index in enumerate(iterate_in_slices(task_indices)):
            output, estimate = outputs[index], self.estimates[run.get_template_index(index)]
            size = output.size if output else estimate.output_size
            if size > MAX_INLINE_OUTPUT_SIZE and (successors := run.get_successors(index)):
                stored_size += size
                known_successors = filter(task_count.__gt__, successors)
                last_position = max(map(positions.__getitem__, known_successors), default=position)
                released_sizes[last_position] = released_sizes.get(last_position, 0) + size
            if output is None and stored_size > peak_size:
                peak_size = stored_size
            stored_size -= released_sizes.pop(position, 0)
        self._required_size = int(peak_size)
