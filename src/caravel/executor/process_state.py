"""Keeps a task's changes to the state of its process from reaching later tasks."""

# The `signal` module converts each result to an enum, which costs more than a no-op task.
import _signal  # type: ignore[import-not-found]
import operator
import os
import signal
import sys

_SIGNAL_NUMBERS = tuple(range(1, signal.SIGSYS + 1))  # The standard signals.
_TIMERS = signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF
_STANDARD_INPUT = 0
_STANDARD_OUTPUT = 1
_STANDARD_ERROR = 2

_get_stream_settings = operator.attrgetter(
    "closed", "encoding", "errors", "line_buffering", "write_through"
)


class ProcessState:
    """The signal state and the standard streams at construction, and the log pipe."""

    def __init__(self, log_descriptor: int) -> None:
        self._log_descriptor = log_descriptor
        self._input_status = os.fstat(_STANDARD_INPUT)
        self._streams = sys.stdin, sys.stdout, sys.stderr
        self._stream_settings = list(map(_get_stream_settings, self._streams))
        self._handlers = list(map(_signal.getsignal, _SIGNAL_NUMBERS))
        self._blocked_signals: set[int] = _signal.pthread_sigmask(_signal.SIG_BLOCK, ())

    def restore_state(self) -> bool:
        """Return whether the process can run another task."""
        for timer in _TIMERS:
            _signal.setitimer(timer, 0)
        os.dup2(self._log_descriptor, _STANDARD_OUTPUT)
        os.dup2(self._log_descriptor, _STANDARD_ERROR)
        if list(map(_signal.getsignal, _SIGNAL_NUMBERS)) != self._handlers:
            self._restore_handlers()
        # Unblocking would deliver pending signals, which could kill the process before its reply.
        blocked_signals: set[int] = _signal.pthread_sigmask(_signal.SIG_BLOCK, ())
        return blocked_signals == self._blocked_signals and self._has_initial_streams()

    def _has_initial_streams(self) -> bool:
        try:
            has_initial_input = os.path.samestat(os.fstat(_STANDARD_INPUT), self._input_status)
            if has_initial_input:
                os.set_blocking(_STANDARD_INPUT, True)  # All executors share this flag.
            settings = list(map(_get_stream_settings, self._streams))
        except (OSError, ValueError):  # The task has closed or detached one.
            return False
        is_blocking = os.get_blocking(_STANDARD_OUTPUT)
        return has_initial_input and is_blocking and settings == self._stream_settings

    def _restore_handlers(self) -> None:
        for signal_number, handler in zip(_SIGNAL_NUMBERS, self._handlers, strict=True):
            if _signal.getsignal(signal_number) != handler:
                signal.signal(signal_number, handler or signal.SIG_DFL)
