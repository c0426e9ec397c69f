"""The `caravel autoscale` command."""

import asyncio
import logging
from pathlib import Path

import click

from caravel.cli.output import cluster_option
from caravel.cluster.autoscaling.autoscaler import Autoscaler
from caravel.cluster.autoscaling.policy import ScalingSettings
from caravel.configuration.cluster_file import resolve_cluster_file
from caravel.protocol.resources import DEFAULT_POOL, parse_pool_name


@click.option("--pool", default=DEFAULT_POOL, help="The pool whose workers to start and drain.")
@click.option("--min-workers", type=click.IntRange(min=0), default=0, help="Kept while idle.")
@click.option("--max-workers", type=click.IntRange(min=0), required=True, help="The upper limit.")
@click.option(
    "--start-command",
    required=True,
    metavar="COMMAND",
    help="A shell command that adds one worker to $CARAVEL_POOL. It may be that worker.",
)
@click.option(
    "--scale-up-delay",
    type=click.FloatRange(min=0),
    default=1.0,
    help="Seconds for which workers must be lacking. An empty pool gets one at once.",
)
@click.option(
    "--scale-down-delay",
    type=click.FloatRange(min=0),
    default=60.0,
    help="Seconds for which a worker must be surplus.",
)
@click.option(
    "--start-timeout",
    type=click.FloatRange(min=0, min_open=True),
    default=300.0,
    help="Seconds after which a command whose worker has not connected counts as failed.",
)
@cluster_option
def run_autoscaler(
    pool: str,
    min_workers: int,
    max_workers: int,
    start_command: str,
    scale_up_delay: float,
    scale_down_delay: float,
    start_timeout: float,
    cluster_file: Path | None,
) -> None:
    """Start workers while a pool's tasks wait, and drain idle ones. Needs an admin's file."""
    if not start_command.strip():
        raise click.BadParameter("is empty", param_hint="--start-command")
    settings = ScalingSettings(
        min_workers, max_workers, scale_up_delay, scale_down_delay, start_timeout
    )
    autoscaler = Autoscaler(
        resolve_cluster_file(cluster_file), parse_pool_name(pool), start_command, settings
    )
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    asyncio.run(autoscaler.run_until_cancelled())
