"""Keeps a task's changes to the state of its process from reaching later tasks."""

# The `signal` module converts each result to an enum, which costs more than a no-op task.
import _signal  # type: ignore[import-not-found]
import os
import signal

_SIGNAL_NUMBERS = tuple(range(1, signal.SIGSYS + 1))  # The standard signals.
_STANDARD_OUTPUT = 1
_STANDARD_ERROR = 2


class ProcessState:
    """The signal state at construction, and the log pipe."""

    def __init__(self, log_descriptor: int) -> None:
        self._log_descriptor = log_descriptor
        self._handlers = list(map(_signal.getsignal, _SIGNAL_NUMBERS))
        self._blocked_signals: set[int] = _signal.pthread_sigmask(_signal.SIG_BLOCK, ())

    def restore_state(self) -> bool:
        """Return whether the process can run another task."""
        _signal.alarm(0)
        os.dup2(self._log_descriptor, _STANDARD_OUTPUT)
        os.dup2(self._log_descriptor, _STANDARD_ERROR)
        if list(map(_signal.getsignal, _SIGNAL_NUMBERS)) != self._handlers:
            self._restore_handlers()
        # Unblocking would deliver pending signals, which could kill the process before its reply.
        blocked_signals: set[int] = _signal.pthread_sigmask(_signal.SIG_BLOCK, ())
        return blocked_signals == self._blocked_signals

    def _restore_handlers(self) -> None:
        for signal_number, handler in zip(_SIGNAL_NUMBERS, self._handlers, strict=True):
            if _signal.getsignal(signal_number) != handler:
                signal.signal(signal_number, handler or signal.SIG_DFL)
