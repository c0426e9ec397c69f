"""The `caravel dashboard` command."""

from typing import Annotated

import typer

from caravel.cli.output import ClusterOption, JsonOption, print_report
from caravel.configuration.cluster_file import resolve_cluster_file
from caravel.protocol.errors import ConfigurationError


def serve_dashboard(
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 picks a free port.")] = 8642,
    cluster_file: ClusterOption = None,
    as_json: JsonOption = False,
) -> None:
    """Serve the web dashboard on loopback, and print its URL with the access token."""
    try:
        from caravel.dashboard.server import run_dashboard
    except ModuleNotFoundError as error:
        raise ConfigurationError(
            f"the dashboard needs {error.name}: pip install 'caravel-engine[dashboard]'"
        ) from None

    def print_url(url: str) -> None:
        print_report({"url": url}, f"Dashboard: {url}", as_json)

    run_dashboard(resolve_cluster_file(cluster_file), port, on_ready=print_url)
