"""`caravel serve` and `caravel token`."""

from pathlib import Path

import click

from caravel.cli.extras import require_extra
from caravel.cli.node_options import parse_byte_size
from caravel.cli.output import cluster_option, json_option, print_report
from caravel.configuration.cluster_file import load_cluster_config, resolve_cluster_file
from caravel.http_api.tokens import encode_token

_PEM_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.option("--host", default="127.0.0.1", help="Any but a loopback address needs TLS.")
@click.option(
    "--port", type=click.IntRange(min=0, max=65535), default=8643, help="0 picks a free port."
)
@click.option("--tls-certificate", type=_PEM_FILE, help="A PEM file with the certificate chain.")
@click.option("--tls-key", type=_PEM_FILE, help="Its private key, unless that file has it.")
@click.option(
    "--max-result-size",
    type=parse_byte_size,
    default="256MiB",
    metavar="SIZE",
    help="Larger results are refused.",
)
@cluster_option
@json_option
def serve_http_api(
    host: str,
    port: int,
    tls_certificate: Path | None,
    tls_key: Path | None,
    max_result_size: int,
    cluster_file: Path | None,
    as_json: bool,
) -> None:
    """Serve an HTTP API that submits registered pipelines, and reads and cancels runs."""
    with require_extra("serve", "the HTTP API"):
        from caravel.http_api.server import ServerSettings, run_server

    def print_url(url: str) -> None:
        print_report({"url": url}, f"Serving {url}", as_json)

    settings = ServerSettings(host, port, tls_certificate, tls_key, max_result_size)
    run_server(resolve_cluster_file(cluster_file), settings, on_ready=print_url)


@cluster_option
@json_option
def print_token(cluster_file: Path | None, as_json: bool) -> None:
    """Print the cluster file's credential as a bearer token for `caravel serve`."""
    token = encode_token(load_cluster_config(cluster_file).credentials)
    print_report({"token": token}, token, as_json)
