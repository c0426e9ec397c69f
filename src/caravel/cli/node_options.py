"""Options of the commands that start nodes."""

from pathlib import Path
from typing import Annotated

import typer

from caravel.configuration.cluster_file import ObjectStorageConfig, load_object_storage_config
from caravel.protocol import resources
from caravel.transport.addresses import split_address


def parse_byte_size(text: str) -> int:
    try:
        return resources.parse_byte_size(text)
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None


def parse_address(text: str) -> str:
    try:
        split_address(text.strip())
    except ValueError as error:
        raise typer.BadParameter(str(error)) from None
    return text.strip()


def split_addresses(text: str) -> list[str]:
    """Return the addresses in a comma-separated list."""
    return [parse_address(address) for address in text.split(",")]


SlotsOption = Annotated[
    int | None,
    typer.Option(help="Concurrent tasks per worker. Default: an equal share of the cores."),
]
MemoryLimitOption = Annotated[
    int | None,
    typer.Option(
        parser=parse_byte_size,
        metavar="SIZE",
        help="Memory for outputs per worker, such as 4GiB. Default: a share of half the memory.",
    ),
]
MetricsAddressOption = Annotated[
    str | None,
    typer.Option(
        parser=parse_address,
        metavar="HOST:PORT",
        help="Serve /metrics and /health for these nodes over HTTP, without authentication.",
    ),
]
ObjectStorageOption = Annotated[
    ObjectStorageConfig | None,
    typer.Option(
        parser=lambda text: load_object_storage_config(Path(text)),
        metavar="FILE",
        help="A TOML file that describes an S3 bucket for outputs. Default: the store's disks.",
    ),
]
ShardOption = Annotated[int, typer.Option("--shard", min=0, help="Shard index.")]
ReplicaOption = Annotated[int, typer.Option("--replica", min=0, help="Replica index in the shard.")]
