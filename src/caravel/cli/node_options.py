"""Options of the commands that start nodes."""

from pathlib import Path

import click

from caravel.configuration.cluster_file import load_object_storage_config
from caravel.protocol import resources
from caravel.transport.addresses import split_address


def parse_byte_size(text: str) -> int:
    try:
        return resources.parse_byte_size(text)
    except ValueError as error:
        raise click.BadParameter(str(error)) from None


def parse_resource_options(texts: tuple[str, ...]) -> resources.Resources:
    counts: dict[str, int] = {}
    for text in texts:
        name, _, count = text.partition("=")
        if not count.isdecimal() or len(count) > 20 or name in counts:
            raise click.BadParameter(
                f"{text!r:.120} must be NAME=COUNT, such as gpu=2, with each NAME once",
                param_hint="--resource",
            )
        counts[name] = int(count)
    return resources.parse_resources(counts)


def parse_address(text: str) -> str:
    try:
        split_address(text.strip())
    except ValueError as error:
        raise click.BadParameter(str(error)) from None
    return text.strip()


def split_addresses(text: str) -> list[str]:
    """Return the addresses in a comma-separated list."""
    return [parse_address(address) for address in text.split(",")]


slots_option = click.option(
    "--slots", type=int, help="Concurrent tasks per worker. Default: an equal share of the cores."
)
memory_limit_option = click.option(
    "--memory-limit",
    type=parse_byte_size,
    metavar="SIZE",
    help="Memory for outputs per worker, such as 4GiB. Default: a share of half the memory.",
)
metrics_address_option = click.option(
    "--metrics-address",
    type=parse_address,
    metavar="HOST:PORT",
    help="Serve /metrics and /health for these nodes over HTTP, without authentication.",
)
object_storage_option = click.option(
    "--object-storage",
    type=lambda text: load_object_storage_config(Path(text)),
    metavar="FILE",
    help="A TOML file that describes an S3 bucket for outputs. Default: the store's disks.",
)
shard_option = click.option(
    "--shard", "shard_index", type=click.IntRange(min=0), required=True, help="Shard index."
)
replica_option = click.option(
    "--replica",
    "replica_index",
    type=click.IntRange(min=0),
    required=True,
    help="Replica index in the shard.",
)
