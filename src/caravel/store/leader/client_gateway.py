"""Dispatches the requests of clients and sends the replies."""

import asyncio
import functools
import logging
import weakref
from typing import Any

import msgspec

from caravel.protocol import client_messages as messages
from caravel.protocol import errors, limits
from caravel.protocol.identifiers import WorkerId, get_worker_address
from caravel.protocol.key_buckets import TakeKeys
from caravel.protocol.pages import take_page
from caravel.protocol.pipeline_messages import PipelineRequest, SubmitPipeline
from caravel.protocol.quotas import ListQuotas, ReadQuotas, SyncQuotas, UpdateQuotas
from caravel.protocol.run_data_messages import (
    FollowLogs,
    ListFailures,
    ListTaskCalls,
    ReadTasks,
    WatchOutputs,
)
from caravel.protocol.time_slices import (
    call_in_slices,
)
from caravel.protocol.usage_messages import CountHeldSlots, ListUsage
from caravel.protocol.worker_messages import DrainRequest
from caravel.raft.node import RaftNode
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.permissions import (
    may_read_code,
    redact_code,
    redact_worker,
    require_admin,
    require_node,
    require_owner,
)
from caravel.store.leader.pipeline_requests import PipelineRequests
from caravel.store.leader.pool_reports import AutoscalerReports
from caravel.store.leader.quotas.service import QuotaService
from caravel.store.leader.run_queries import RunQueries
from caravel.store.leader.submissions import RunSubmissions
from caravel.store.leader.usage_queries import UsageQueries
from caravel.store.leader.worker_gateway import WorkerGateway
from caravel.store.read_tokens import add_read_tokens, create_read_token, require_plan_tokens
from caravel.store.runs.record import is_segmented
from caravel.store.runs.reports import list_logs, list_tasks
from caravel.store.runs.task_reports import list_failures, list_task_calls, read_task_definitions
from caravel.store.state import ShardState
from caravel.transport.addresses import split_address
from caravel.transport.connection import Connection
from caravel.transport.credentials import Principal

logger = logging.getLogger(__name__)

MAX_REPLY_SIZE = limits.MAX_FRAME_SIZE - 2 * limits.MIB
MIN_REQUEST_SHARE = 16  # The pending requests that a connection may have on an overloaded shard.
OVERLOAD_RETRY_AFTER_S = 1.0


def send_reply(connection: Connection, request_id: int, value: Any) -> None:
    data = msgspec.msgpack.encode(value)
    if len(data) > MAX_REPLY_SIZE:
        message = f"reply_size={len(data)} exceeds max_reply_size={MAX_REPLY_SIZE}"
        send_error(connection, request_id, errors.CaravelError(message))
    else:
        connection.send(messages.Reply(request_id, msgspec.Raw(data)))


def send_error(connection: Connection, request_id: int, error: errors.CaravelError) -> None:
    delay_s = error.retry_after_s if isinstance(error, errors.ClusterOverloadedError) else None
    connection.send(messages.ErrorReply(request_id, type(error).__name__, str(error), delay_s))


class ClientGateway:
    def __init__(
        self,
        state: ShardState,
        raft: RaftNode,
        batcher: CommandBatcher,
        workers: WorkerGateway,
        submissions: RunSubmissions,
        quotas: QuotaService,
        pipelines: PipelineRequests,
    ) -> None:
        self.queries = RunQueries(state, raft, workers.registry, workers.running_tasks)
        self.queries.describe_task_hold = batcher.describe_task_hold
        self.queries.describe_quota_wait = quotas.enforcer.describe_wait
        self._usage = UsageQueries(state, raft, workers.registry, workers.running_tasks)
        self._state = state
        self._raft = raft
        self._batcher = batcher
        self._registry = workers.registry
        self._worker_reports = workers.reports
        self.pools = AutoscalerReports(state, workers.registry)
        self.pools.count_peer_claims = quotas.count_peer_claims
        self._submissions = submissions
        self._quotas = quotas
        self._pipelines = pipelines
        self._running_tasks = workers.running_tasks
        self._tasks: set[asyncio.Task[None]] = set()
        self._submission_tasks = weakref.WeakValueDictionary[str, asyncio.Task[None]]()
        self._request_tasks: dict[Connection, set[asyncio.Task[None]]] = {}  # Other than watches.
        self._watch_tasks: dict[Connection, set[asyncio.Task[None]]] = {}

    def handle_request(self, connection: Connection, request: messages.Request) -> None:
        if isinstance(request.body, messages.PingLeader):
            send_reply(connection, request.request_id, self._state.table.count_outstanding_tasks())
            return
        # Only watches end with their connection: a repeated submission waits for the first one.
        is_watch = isinstance(request.body, messages.WatchRun | WatchOutputs)
        tasks = self._watch_tasks.setdefault(connection, set()) if is_watch else self._tasks
        own_tasks = tasks if is_watch else self._request_tasks.setdefault(connection, set())
        if len(tasks) >= limits.MAX_PENDING_REQUEST_COUNT and len(own_tasks) >= MIN_REQUEST_SHARE:
            # Closing the connection would make its client send all its requests again.
            message = (
                f"the shard has pending_request_count={len(tasks)}, {len(own_tasks)} of them from "
                "this client; make fewer concurrent calls"
            )
            error = errors.ClusterOverloadedError(message, OVERLOAD_RETRY_AFTER_S)
            send_error(connection, request.request_id, error)
            return
        task = asyncio.create_task(self._answer_request(connection, request))
        if not is_watch:
            own_tasks.add(task)
            task.add_done_callback(own_tasks.discard)
        tasks.add(task)
        task.add_done_callback(tasks.discard)
        match request.body:
            case (
                messages.SubmitRun(run_id=run_id)
                | messages.RetryRun(new_run_id=run_id)
                | SubmitPipeline(run_id=run_id)
            ):
                self._submission_tasks[run_id] = task

    def cancel_watches(self, connection: Connection) -> None:
        self._request_tasks.pop(connection, None)
        for task in self._watch_tasks.pop(connection, ()):
            task.cancel()

    def close(self) -> None:
        for task in self._tasks.union(*self._watch_tasks.values()):
            task.cancel()

    async def _answer_request(self, connection: Connection, request: messages.Request) -> None:
        try:
            value = await self._execute_request(connection, request.body)
        except errors.NotLeaderError:
            connection.close()  # The client repeats the request on a new connection.
        except errors.CaravelError as error:
            send_error(connection, request.request_id, error)
        except Exception as error:
            logger.exception("%s failed", type(request.body).__name__)
            message = f"the store failed with {error!r}; see the log of the shard leader"
            send_error(connection, request.request_id, errors.CaravelError(message))
        else:
            if isinstance(value, messages.RunResult):
                value = add_read_tokens(connection.signing_key, connection.principal, value)
            await connection.wait_for_send_window()
            send_reply(connection, request.request_id, value)

    async def _execute_request(self, connection: Connection, body: messages.RequestBody) -> Any:
        principal = connection.principal
        if isinstance(body, PipelineRequest):
            return await self._pipelines.execute_request(principal, connection.signing_key, body)
        issue_token = functools.partial(create_read_token, connection.signing_key, principal)
        match body:
            case messages.SubmitRun():
                require_plan_tokens(connection.signing_key, principal, body)
                return await self._submissions.submit_run(principal, body, issue_token)
            case messages.FindKeyedRun():
                return await self._submissions.find_keyed_run(principal, body)
            case messages.WithdrawRun(run_id):
                await self._wait_for_submission(run_id)
                return await self._submissions.withdraw_run(body)
            case messages.WatchRun():
                result = await self.queries.watch_run(principal, body)
                return redact_code(principal, result.info.get_code_owner(), result)
            case messages.ListRuns():
                return await self.queries.list_runs(principal, body)
            case ListUsage():
                return await self._usage.list_usage(principal, body)
            case CountHeldSlots():
                return await self._usage.count_held_slots(body)
            case messages.ListTasks(run_id, start, stop):
                record, graph = await self.queries.read_graph(principal, run_id)
                return await call_in_slices(
                    is_segmented(record), list_tasks, record, start, stop, graph
                )
            case messages.ListRunningTasks(run_id):
                await self.queries.watch_run(principal, messages.WatchRun(run_id, 0.0, False))
                run = self._state.table.runs.get(run_id)
                return await self._running_tasks.list_tasks(run) if run else []
            case messages.GetLogs(run_id, start):
                logs = list_logs(await self.queries.read_record(principal, run_id))
                return take_page(logs[start:])
            case FollowLogs(run_id, start):
                return await self._follow_logs(principal, run_id, start)
            case WatchOutputs():
                result = await self.queries.watch_outputs(principal, body)
                return redact_code(principal, result.info.get_code_owner(), result)
            case ListFailures(run_id, start, stop):
                record, graph = await self.queries.read_graph(principal, run_id)
                page = list_failures(record, graph, start, stop)
                return redact_code(principal, record.header.get_code_owner(), page)
            case ListTaskCalls(run_id, task_indices):
                record, graph = await self.queries.read_graph(principal, run_id)
                has_code = may_read_code(principal, record.header.get_code_owner())
                return list_task_calls(record, graph, task_indices if has_code else [])
            case ReadTasks(run_id, task_indices):
                record, graph = await self.queries.read_graph(principal, run_id)
                has_code = may_read_code(principal, record.header.get_code_owner())
                return read_task_definitions(record, graph, task_indices, issue_token, has_code)
            case messages.RetryRun(run_id, new_run_id):
                if self._state.is_saved(new_run_id):
                    return new_run_id
                if retry_id := await self._submissions.find_keyed_retry(principal, body):
                    return retry_id
                record = await self.queries.read_record(principal, run_id)
                return await self._submissions.retry_run(principal, record, body)
            case messages.CancelRun(run_id):
                await self._wait_for_submission(run_id)
                await self._check_owner(principal, run_id, "cancel")
                if run := self._state.table.runs.get(run_id):
                    operation = await self._running_tasks.build_cancellation(run, principal.name)
                    await self._batcher.execute_operation(operation)
            case messages.DeleteRun():
                await self._delete_run(principal, body)
            case messages.ListWorkers():
                return [redact_worker(principal, x) for x in self._worker_reports.list_workers()]
            case messages.ListPools():
                await self._raft.confirm_read()
                return self.pools.list_pools()
            case messages.ReportPool():
                require_admin(principal, "scale a pool")
                await self._raft.confirm_read()
                return self.pools.build_report(body)
            case messages.ListWorkerDisconnects():
                return list(self._worker_reports.disconnects)
            case messages.DrainWorker(worker):
                require_admin(principal, "drain a worker")
                return self._drain_worker(worker)
            case messages.TransferLeadership(replica_index):
                require_admin(principal, "transfer leadership")
                if replica_index not in range(self._raft.membership.count_replicas()):
                    raise errors.InvalidArgumentError(f"the shard has no {replica_index=}")
                self._raft.transfer_leadership(replica_index)
            case messages.SetShardAddresses():
                require_node(principal, "change the shard map")
                _check_shard_addresses(body)
                await self._batcher.execute_operation(body)
            case messages.ReserveKey():
                require_node(principal, "reserve an idempotency key")
                await self._submissions.key_transfers.record_reservation(body)
            case TakeKeys():
                require_node(principal, "move idempotency keys")
                return await self._submissions.key_transfers.give_keys(body)
            case messages.PutUser():
                require_admin(principal, "manage users")
                await self._batcher.execute_operation(body)
            case UpdateQuotas() | ReadQuotas() | SyncQuotas() | ListQuotas():
                return await self._quotas.execute_request(principal, body)
            case messages.ListUsers():
                require_admin(principal, "list users")
                await self._raft.confirm_read()
                return list(self._state.users.values())
        return None

    async def _wait_for_submission(self, run_id: str) -> None:
        """An interrupted client cancels a run whose submission is not yet answered."""
        if (submission := self._submission_tasks.get(run_id)) is not None:
            await asyncio.wait([submission])

    async def _follow_logs(self, principal: Principal, run_id: str, start: int) -> messages.LogPage:
        record = await self.queries.read_record(principal, run_id)
        run = self._state.table.runs.get(run_id)
        running_logs = await self._running_tasks.read_logs(run) if run else []
        logs = list_logs(record)[start:]
        if len(page := take_page(logs)) < len(logs):
            return messages.LogPage(page, [], is_final=False)
        if record.status.is_final:  # A cancellation meanwhile has added them to `logs`.
            running_logs = []
        return messages.LogPage(logs, running_logs, record.status.is_final)

    async def _check_owner(self, principal: Principal, run_id: str, verb: str) -> None:
        require_owner(principal, await self.queries.read_owner(run_id), verb)

    async def _delete_run(self, principal: Principal, request: messages.DeleteRun) -> None:
        try:
            await self._check_owner(principal, request.run_id, "delete")
        except errors.RunNotFoundError:
            if self._state.get_history_state(request.run_id) != "deleted":
                raise
        else:
            await self._batcher.execute_operation(request)

    def _drain_worker(self, worker: str) -> WorkerId:
        names = {key: item.registration.name for key, item in self._registry.sessions.items()}
        worker_ids = [
            worker_id
            for worker_id, name in names.items()
            if worker in (worker_id, get_worker_address(worker_id), name)
        ]
        if not worker_ids:  # `caravel worker --name NAME` appends an index to NAME.
            worker_ids = [key for key, name in names.items() if name.rsplit("-", 1)[0] == worker]
        if len(worker_ids) != 1:
            raise errors.InvalidArgumentError(
                f"{worker=!r:.80} matches {len(worker_ids)} connected workers; "
                "pass one name or address from `caravel nodes`"
            )
        self._registry.mark_unavailable(worker_ids[0])
        self._registry.sessions[worker_ids[0]].connection.send(DrainRequest())
        return worker_ids[0]


def _check_shard_addresses(request: messages.SetShardAddresses) -> None:
    if not (0 <= request.shard_index < limits.MAX_SHARD_COUNT and request.addresses):
        raise errors.InvalidArgumentError(
            f"shard_index={request.shard_index} must be below "
            f"max_shard_count={limits.MAX_SHARD_COUNT} and have at least one address"
        )
    for address in request.addresses:
        split_address(address)
