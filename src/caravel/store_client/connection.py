"""Requests from a client to the leader of one shard."""

import asyncio
import dataclasses
import itertools
import time
from collections.abc import Callable
from typing import Any

import msgspec

from caravel.protocol import errors
from caravel.protocol.client_messages import (
    CLIENT_CHANNEL,
    ErrorReply,
    PingLeader,
    Reply,
    Request,
    RequestBody,
    RetryRun,
    StoreToClient,
    SubmitRun,
    WatchRun,
    WithdrawRun,
)
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import MAX_PENDING_REQUEST_COUNT, MAX_SUBMISSION_SIZE
from caravel.protocol.pipeline_messages import SubmitPipeline
from caravel.protocol.run_data_messages import WatchOutputs
from caravel.protocol.shard_map import ShardMap
from caravel.store_client.leader_link import LeaderLink
from caravel.transport.credentials import Credentials
from caravel.transport.framing import FrameError
from caravel.transport.handshake import get_shard_channel

PING_INTERVAL_S = 0.4
MAX_IN_FLIGHT_REQUEST_COUNT = 1024  # Other than watches that wait for their run.
Submission = SubmitRun | RetryRun | SubmitPipeline
_PING = Request(0, PingLeader())


@dataclasses.dataclass(slots=True)
class _PendingCall:
    request: Request
    future: asyncio.Future[msgspec.Raw]
    started_at: float
    send_count: int = 0
    # The leader refused it, but an earlier connection may yet deliver it.
    is_refusal_uncertain: bool = False

    def build_resent_request(self) -> Request:
        """A new leader would otherwise restart a watch, and reply after the caller's timeout."""
        body = self.request.body
        if isinstance(body, WatchRun | WatchOutputs):
            remaining_s = max(self.started_at + body.timeout_s - time.monotonic(), 0.0)
            body = msgspec.structs.replace(body, timeout_s=remaining_s)
        return Request(self.request.request_id, body)


class ShardConnection:
    """Resends each request to the current leader until it is answered. Connects on first use."""

    def __init__(
        self,
        addresses: list[str],
        credentials: Credentials,
        min_membership_version: int = 0,
        shard_index: int = 0,
    ) -> None:
        self.on_shard_map: Callable[[ShardMap], None] = lambda shard_map: None
        # Called about every `PING_INTERVAL_S` while a request waits without a leader.
        self.on_missing_leader: Callable[[], None] = lambda: None
        self._link = LeaderLink(
            addresses,
            credentials,
            get_shard_channel(CLIENT_CHANNEL, shard_index),
            StoreToClient,
            self._handle_connect,
            self._handle_reply,
            min_membership_version=min_membership_version,
        )
        self._link.on_fatal_error = lambda error: self._fail_calls(lambda call: error)
        self._link.max_frame_size = MAX_SUBMISSION_SIZE
        self._link.on_send_error = self._fail_unsendable_call
        self._calls: dict[int, _PendingCall] = {}
        self._request_slots = asyncio.Semaphore(MAX_IN_FLIGHT_REQUEST_COUNT)
        self._watch_slots = asyncio.Semaphore(
            MAX_PENDING_REQUEST_COUNT - MAX_IN_FLIGHT_REQUEST_COUNT
        )
        self._request_ids = itertools.count(_PING.request_id + 1)
        self._ping_timer: asyncio.TimerHandle | None = None
        self._is_leader_confirmed = False
        self._is_closed = False

    @property
    def addresses(self) -> list[str]:
        return self._link.addresses

    @addresses.setter
    def addresses(self, addresses: list[str]) -> None:
        self._link.addresses = addresses

    def raise_min_membership_version(self, version: int) -> None:
        self._link.raise_min_membership_version(version)

    @property
    def has_leader(self) -> bool:
        return self._is_leader_confirmed and self._link.is_connected

    async def call(self, body: RequestBody, result_type: Any, timeout_s: float | None) -> Any:
        """Return the leader's reply to `body`, decoded as `result_type`.

        The refusal of a submission is final, so a further attempt needs a new run ID.
        """
        loop = asyncio.get_running_loop()
        request_id = next(self._request_ids)
        call = _PendingCall(Request(request_id, body), loop.create_future(), time.monotonic())
        try:
            async with asyncio.timeout(timeout_s):
                try:
                    value = await self._exchange_messages(call)
                except errors.CaravelError:
                    if not (call.is_refusal_uncertain and isinstance(body, Submission)):
                        raise
                    if not await self._withdraw_submission(call, get_new_run_id(body)):
                        raise
                    return get_new_run_id(body)
        except TimeoutError:
            reason = (
                f"no leader among addresses={self.addresses} answered within "
                f"timeout_s={timeout_s:.3g}; check the replicas with `caravel nodes`"
            )
            raise _build_unavailable_error(call, reason) from None
        return msgspec.msgpack.decode(value, type=result_type)

    async def _exchange_messages(self, call: _PendingCall) -> msgspec.Raw:
        """A burst of calls waits here, where it delays no other client of the shard."""
        body = call.request.body
        is_watch = isinstance(body, WatchRun | WatchOutputs) and body.timeout_s > 0
        slots = self._watch_slots if is_watch else self._request_slots
        has_waited = slots.locked()
        async with slots:
            if self._is_closed:
                raise self._build_closed_error(call)
            self._calls[call.request.request_id] = call
            try:
                self._link.start()
                self._send_call(call, call.build_resent_request() if has_waited else call.request)
                self._schedule_ping()
                return await call.future
            finally:
                del self._calls[call.request.request_id]

    async def _withdraw_submission(self, call: _PendingCall, run_id: RunId) -> bool:
        """Make the refusal of `call` final, or return True if an earlier copy has saved the run."""
        try:
            return bool(await self.call(WithdrawRun(run_id), bool, None))
        except errors.CaravelError as error:
            raise _build_unavailable_error(call, str(error)) from None

    def close(self) -> None:
        self._is_closed = True
        self._link.close()
        if self._ping_timer is not None:
            self._ping_timer.cancel()
        self._fail_calls(self._build_closed_error)

    def _build_closed_error(self, call: _PendingCall) -> errors.CaravelError:
        reason = f"the connection to addresses={self.addresses} is closed"
        return _build_unavailable_error(call, reason)

    def _fail_calls(self, build_error: Callable[[_PendingCall], errors.CaravelError]) -> None:
        for call in self._calls.values():
            if not call.future.done():
                call.future.set_exception(build_error(call))

    def _fail_unsendable_call(self, request: Request, error: FrameError) -> bool:
        if (call := self._calls.get(request.request_id)) and not call.future.done():
            call.future.set_exception(_build_unsendable_error(request.body, error))
        return True

    def _send_call(self, call: _PendingCall, request: Request) -> None:
        if self.has_leader:
            call.send_count += 1
            self._link.send(request)

    def _handle_connect(self) -> None:
        # Requests wait for the ping's reply, so a shard without a leader never makes a submission
        # ambiguous and the client may choose another shard.
        self._is_leader_confirmed = False
        self._link.send(_PING)

    def _handle_reply(self, reply: Reply | ErrorReply | ShardMap) -> None:
        if isinstance(reply, ShardMap):
            self.on_shard_map(reply)
            return
        if not self._is_leader_confirmed:
            self._is_leader_confirmed = True
            for pending_call in self._calls.values():
                if not pending_call.future.done():
                    self._send_call(pending_call, pending_call.build_resent_request())
        call = self._calls.get(reply.request_id)
        if call is None or call.future.done():
            return
        if isinstance(reply, Reply):
            call.future.set_result(reply.value)
        else:
            call.is_refusal_uncertain = call.send_count > 1
            call.future.set_exception(decode_error(reply))

    def _schedule_ping(self) -> None:
        if self._ping_timer is None:
            loop = asyncio.get_running_loop()
            self._ping_timer = loop.call_later(PING_INTERVAL_S, self._send_ping)

    def _send_ping(self) -> None:
        """Let the link tell a long watch from a paused leader."""
        self._ping_timer = None
        if self._calls:
            if not self.has_leader:
                self.on_missing_leader()
            self._link.send(_PING)
            self._schedule_ping()


def get_new_run_id(request: Submission) -> RunId:
    return request.new_run_id if isinstance(request, RetryRun) else request.run_id


def _build_unavailable_error(call: _PendingCall, reason: str) -> errors.ClusterUnavailableError:
    body = call.request.body
    if not isinstance(body, Submission):
        return errors.ClusterUnavailableError(reason)
    if not call.send_count:
        return errors.ClusterUnavailableError(f"the run was not saved: {reason}")
    run_id = get_new_run_id(body)
    return errors.ClusterUnavailableError(
        f"the run may have been saved (`caravel status {run_id}` reports it): {reason}", run_id
    )


def _build_unsendable_error(body: RequestBody, error: FrameError) -> errors.CaravelError:
    if isinstance(body, SubmitRun):
        return errors.GraphTooLargeError(
            f"the run was not saved: {error}; split it into several runs"
        )
    return errors.InvalidArgumentError(f"cannot send the request: {error}")


def decode_error(reply: ErrorReply) -> errors.CaravelError:
    if reply.retry_after_s is not None:
        return errors.ClusterOverloadedError(reply.message, reply.retry_after_s)
    error_type: type[errors.CaravelError] = getattr(errors, reply.type_name, errors.CaravelError)
    return error_type(reply.message)
