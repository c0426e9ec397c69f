"""Groups and collectors on a real cluster."""

import numpy as np

import caravel
from caravel.protocol.limits import MIB
from tests.integration.test_payloads import (
    TIMEOUT_S,
    add_arrays,
    create_array,
    increment_array,
    start_cluster,
    sum_elements,
    sum_metric,
)
from tests.support import wait_until

SIZE = 2 * MIB


def test_collector_fetches_the_results_of_groups_before_the_others_exist(tmp_path):
    @caravel.task
    def wait_for_barrier(array, barrier_path):
        sum_elements([], barrier_path)
        return array

    def build_merge(start):
        chains = [increment_array.bind(create_array.bind(SIZE, start + i, 0.2)) for i in range(8)]
        return add_arrays.bind(chains)

    merges = [build_merge(8 * index) for index in range(4)]
    merges[2:] = [wait_for_barrier.bind(merge, tmp_path / "barrier") for merge in merges[2:]]
    with start_cluster(workers=4, slots=8) as (cluster, client):
        run = client.submit(sum_elements.bind(merges))
        wait_until(lambda: run.get_info().committed_count == 4 * 17)
        wait_until(lambda: sum_metric(cluster, "prefetched_bytes_total") >= SIZE)
        (tmp_path / "barrier").touch()
        assert run.result(TIMEOUT_S) == int(np.arange(1, 33).sum()) * SIZE // 8
