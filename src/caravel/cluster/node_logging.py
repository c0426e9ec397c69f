"""Structured, size-bounded log files of node processes."""

import contextlib
import faulthandler
import logging
import logging.handlers
import os
from datetime import UTC, datetime
from io import TextIOWrapper
from pathlib import Path

import msgspec

from caravel.protocol.limits import MAX_LOG_FILE_SIZE


class _JsonFormatter(logging.Formatter):
    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "pid": record.process,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry).decode()


class _LogFileHandler(logging.handlers.RotatingFileHandler):
    """Keeps stdout and stderr on the current log file, so that it also has crash reports."""

    def shouldRollover(self, record: logging.LogRecord) -> int:  # noqa: N802
        # A replica shares the file with its blob process, which may have rotated it.
        self._close_stream()
        self.stream = self._open()
        return super().shouldRollover(record)

    def close(self) -> None:
        self._close_stream()
        super().close()

    def _close_stream(self) -> None:
        """Discard the records that a full disk has refused. A fork must not fail for them."""
        stream, self.stream = self.stream, None
        if stream is not None:
            with contextlib.suppress(OSError):
                stream.close()

    def _open(self) -> TextIOWrapper:
        stream = super()._open()
        os.dup2(stream.fileno(), 1)
        os.dup2(stream.fileno(), 2)
        return stream


def configure_logging(node_name: str, log_file: Path) -> None:
    """Write this process's log records to `log_file`, one JSON object per line."""
    log_file.parent.mkdir(parents=True, exist_ok=True)
    handler = _LogFileHandler(log_file, maxBytes=MAX_LOG_FILE_SIZE, backupCount=1, encoding="utf-8")
    handler.setFormatter(_JsonFormatter(node_name))
    level = os.environ.get("CARAVEL_LOG_LEVEL", "info").upper()
    logging.basicConfig(level=level, handlers=[handler], force=True)
    faulthandler.enable()


def read_last_message(log_file: Path) -> str:
    try:
        return str(msgspec.json.decode(log_file.read_bytes().splitlines()[-1])["message"])
    except (OSError, LookupError, msgspec.DecodeError):
        return f"see {log_file}"
