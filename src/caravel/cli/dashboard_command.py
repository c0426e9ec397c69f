"""The `caravel dashboard` command."""

from pathlib import Path

import click

from caravel.cli.extras import require_extra
from caravel.cli.output import cluster_option, json_option, print_report
from caravel.configuration.cluster_file import resolve_cluster_file


@click.option(
    "--port", type=click.IntRange(min=0, max=65535), default=8642, help="0 picks a free port."
)
@cluster_option
@json_option
def serve_dashboard(port: int, cluster_file: Path | None, as_json: bool) -> None:
    """Serve the web dashboard on loopback, and print its URL with the access token."""
    with require_extra("dashboard", "the dashboard"):
        from caravel.dashboard.server import run_dashboard

    def print_url(url: str) -> None:
        print_report({"url": url}, f"Dashboard: {url}", as_json)

    run_dashboard(resolve_cluster_file(cluster_file), port, on_ready=print_url)
