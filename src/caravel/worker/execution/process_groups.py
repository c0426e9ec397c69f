"""Stops an executor with its descendants, unless they hold something that others wait for."""

import asyncio
import contextlib
import mmap
import os
import signal

_GPU_DEVICE_PREFIXES = "/dev/nvidia", "/dev/kfd", "/dev/dri/", "/dev/accel/", "/dev/dxg"
# The inspection runs in the event loop. A task with more descriptors is not suspended.
MAX_INSPECTED_DESCRIPTOR_COUNT = 1024
# A thread in an uninterruptible system call stops only when that returns.
STOP_TIMEOUT_S = 1.0
_FIRST_POLL_DELAY_S = 0.001
_MAX_POLL_DELAY_S = 0.02
_EXITED_STATES = frozenset({b"Z", b"X"})
_STOPPED_STATES = _EXITED_STATES | {b"T"}


class NotSuspendableError(Exception):
    """The message is the reason."""


def continue_process_group(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(pid, signal.SIGCONT)


def measure_private_size(pid: int) -> int:
    """Return the resident memory of `pid` and its descendants that no file backs."""
    page_count = 0
    for member_pid in _read_thread_states(pid):
        _, resident_count, shared_count, *_ = _read_file(f"/proc/{member_pid}/statm").split()
        page_count += int(resident_count) - int(shared_count)
    return page_count * mmap.PAGESIZE


async def stop_process_group(pid: int) -> None:
    """Return once the executor `pid` and all its descendants have stopped.

    Raises `NotSuspendableError`, or `OSError` if a process cannot be inspected. After any
    exception or a cancellation, the caller must call `continue_process_group`.
    """
    # This spares most unsuitable tasks the signal. Only the second inspection is free of races.
    _check_descriptors(_read_thread_states(pid))
    os.killpg(pid, signal.SIGSTOP)
    loop, delay_s, previous_pids = asyncio.get_running_loop(), _FIRST_POLL_DELAY_S, None
    deadline = loop.time() + STOP_TIMEOUT_S
    while True:
        states = _read_thread_states(pid)
        if all(item <= _STOPPED_STATES for item in states.values()):
            # A process that exited during the scan has left its children to another one.
            if states.keys() == previous_pids:
                return _check_descriptors(states)
            previous_pids = states.keys()
        elif loop.time() > deadline:
            raise NotSuspendableError(f"a thread has not stopped within {STOP_TIMEOUT_S} s")
        else:
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, _MAX_POLL_DELAY_S)


def _read_thread_states(group_id: int) -> dict[int, set[bytes]]:
    """Return them by process. The executor is a subreaper, so no descendant leaves its tree."""
    states, pids = {}, [group_id]
    for pid in pids:
        states[pid] = thread_states = set[bytes]()
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            directory = f"/proc/{pid}/task/{thread_id}"
            # See proc_pid_stat(5). The kernel lists a child under the thread that forked it.
            state, _, process_group, _ = (
                _read_file(f"{directory}/stat").rpartition(b")")[2].split(None, 3)
            )
            if int(process_group) != group_id and state not in _EXITED_STATES:
                # The worker's exit kills only the group, so this one would stay stopped.
                raise NotSuspendableError(f"{pid=} has left the executor's process group")
            thread_states.add(state)
            pids += map(int, _read_file(f"{directory}/children").split())
    return states


def _check_descriptors(states: dict[int, set[bytes]]) -> None:
    """No call here reaches a descriptor's file system, which might hang."""
    pids = [pid for pid, thread_states in states.items() if not thread_states <= _EXITED_STATES]
    descriptors = [(pid, name) for pid in pids for name in os.listdir(f"/proc/{pid}/fd")]
    if (descriptor_count := len(descriptors)) > MAX_INSPECTED_DESCRIPTOR_COUNT:
        raise NotSuspendableError(f"{descriptor_count=} exceeds {MAX_INSPECTED_DESCRIPTOR_COUNT}")
    for pid, name in descriptors:
        with contextlib.suppress(FileNotFoundError):  # A running process has closed it.
            target = os.readlink(path := f"/proc/{pid}/fd/{name}")
            if target.startswith("socket:"):
                if not os.getxattr(path, "system.sockprotoname").startswith(b"UNIX"):
                    raise NotSuspendableError(f"{pid=} has a network socket")
            elif target.startswith(_GPU_DEVICE_PREFIXES):
                raise NotSuspendableError(f"{pid=} has opened the GPU device {target}")
            # See proc_pid_fdinfo(5). It lists the locks of flock(2) and fcntl(2), and leases.
            elif b"\nlock:" in _read_file(f"/proc/{pid}/fdinfo/{name}"):
                raise NotSuspendableError(f"{pid=} has locked {target}")


def _read_file(path: str) -> bytes:
    with open(path, "rb", buffering=0) as file:
        return file.readall()
