"""REU8, DYN5, DUR9: `retry` must keep the durable outputs that do not derive from a mismatch.

One branch fails with `DigestMismatch` after a worker crash. Another branch, which shares no task
with it, is a returned graph with a checkpoint, and the client has already read its output. With
`--control`, the branch with the mismatch returns no graph.
"""

import os
import sys
import uuid

from _nodes import kill_workers
from _support import (
    HANG_TIMEOUT_S,
    IS_CONTROL,
    block_first_execution,
    count_lines,
    report_outcome,
    start_cluster_with_client,
    wait_until,
)

import caravel


@caravel.task(checkpoint=True)
def order_imagery(directory):
    order_id = uuid.uuid4().hex[:8]
    with open(directory / "orders", "a") as log_file:
        log_file.write(f"{order_id}\n")
    return order_id


@caravel.task
def plan_order(directory):
    return order_imagery.bind(directory)


@caravel.task
def sample_pixels():
    return os.urandom(100_000)


@caravel.task
def classify(pixels, directory):
    block_first_execution(directory / "started")
    return len(pixels)


@caravel.task
def plan_classification(pixels, directory):
    return classify.bind(pixels, directory)


def main():
    with start_cluster_with_client() as (cluster, client, directory):
        classification = (classify if IS_CONTROL else plan_classification).bind(
            sample_pixels.bind(), directory
        )
        run = client.submit({"order": plan_order.bind(directory), "map": classification})
        path, order_id = next(run.iter_completed(60))
        assert path == ("order",)
        wait_until((directory / "started").exists)
        kill_workers(cluster)
        assert run.get_partial_result(HANG_TIMEOUT_S)["order"] == order_id
        assert run.get_info().failure.failure.type_name == "DigestMismatch"
        new_order_id = run.retry().result(HANG_TIMEOUT_S)["order"]
        execution_count = count_lines(directory / "orders")
    return report_outcome(
        f"{order_id=} execution_count=1", f"order_id={new_order_id!r} {execution_count=}"
    )


if __name__ == "__main__":
    sys.exit(main())
