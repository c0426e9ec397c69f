"""Keeps a task's changes to the state of its process from reaching later tasks."""

# The `signal` module converts each result to an enum, which costs more than a no-op task.
import _signal  # type: ignore[import-not-found]
import os
import signal

_SIGNAL_NUMBERS = tuple(range(1, signal.SIGSYS + 1))  # The standard signals.
_STANDARD_OUTPUT = 1
_STANDARD_ERROR = 2


class ProcessState:
    """The working directory, umask and signal state at construction, and the log pipe."""

    def __init__(self, log_descriptor: int) -> None:
        # Unlike ".", this link opens also if the account may not search the directory.
        self._directory_descriptor = os.open("/proc/self/cwd", os.O_PATH)
        self._log_descriptor = log_descriptor
        self._can_enter_directory = os.access(os.curdir, os.X_OK)
        self._umask = os.umask(0o077)
        os.umask(self._umask)
        self._handlers = list(map(_signal.getsignal, _SIGNAL_NUMBERS))
        self._blocked_signals: set[int] = _signal.pthread_sigmask(_signal.SIG_BLOCK, ())

    def __del__(self) -> None:
        os.close(self._directory_descriptor)

    def restore_state(self) -> bool:
        """Return whether the process can run another task."""
        _signal.alarm(0)
        if self._can_enter_directory:
            os.fchdir(self._directory_descriptor)
        os.umask(self._umask)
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
