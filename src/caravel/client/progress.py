"""A run's progress, drawn in a terminal or a notebook."""

import contextlib
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

from caravel.client.formatting import escape_control_characters
from caravel.protocol.client_messages import RunInfo

if TYPE_CHECKING:
    from rich.console import Console

ProgressCallback = Callable[[RunInfo], None]


def open_progress_display(
    is_enabled: bool,
) -> contextlib.AbstractContextManager[ProgressCallback | None]:
    if not is_enabled:
        return contextlib.nullcontext()
    # Imported here because most clients draw nothing.
    from rich.console import Console

    console = Console(stderr=True)
    return _open_notebook_display() if console.is_jupyter else _open_terminal_display(console)


def render_run_html(info: RunInfo) -> str:
    import html

    from caravel.client.results import describe_failure

    rows = "".join(
        f'<tr><td style="text-align:left">{html.escape(function.name)}</td>'
        f'<td><progress value="{function.committed_count}" max="{function.task_count}"></progress>'
        f"</td><td>{function.committed_count}/{function.task_count}</td></tr>"
        for function in info.functions
    )
    detail = describe_failure(info.id, info.failure) if info.failure else info.stall_reason
    return (
        f"<div><b>{html.escape(info.name or 'Run')}</b> <code>{info.id}</code> {info.status}, "
        f"{info.committed_count}/{info.task_count} tasks<table>{rows}</table>"
        f"<pre>{html.escape(detail or '')}</pre></div>"
    )


@contextlib.contextmanager
def _open_notebook_display() -> Iterator[ProgressCallback]:
    from IPython.display import display

    handle = display({"text/html": ""}, raw=True, display_id=True)  # type: ignore[no-untyped-call]
    yield lambda info: handle.update({"text/html": render_run_html(info)}, raw=True)


@contextlib.contextmanager
def _open_terminal_display(console: "Console") -> Iterator[ProgressCallback]:
    from rich import progress

    with progress.Progress(
        progress.TextColumn("{task.description}", markup=False),
        progress.BarColumn(),
        progress.MofNCompleteColumn(),
        progress.TimeElapsedColumn(),
        progress.TextColumn("{task.fields[status]}", markup=False),
        console=console,
        redirect_stdout=False,
        redirect_stderr=False,
    ) as display:
        row_id = display.add_task("", total=None, status="")
        yield lambda info: display.update(
            row_id,
            description=escape_control_characters(info.name or info.id, is_single_line=True),
            completed=info.committed_count,
            total=info.task_count,
            status=escape_control_characters(info.stall_reason or info.status),
        )
