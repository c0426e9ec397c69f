# requires: CARAVEL_TORCH_TESTS
# marks: slow
"""`reuse=` keeps a task's draws although the client has set another PyTorch seed above 2**32.

The control uses small seeds.
"""

import torch
from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


@caravel.task
def draw_number():
    return torch.rand(1).item()


def submit_replicate(client, index, **options):
    torch.manual_seed(index if IS_CONTROL else 202701090000 + index)
    run = client.submit(draw_number.bind(), **options)
    run.wait(TIMEOUT_S)
    return run


with start_value_cluster() as cluster, cluster.connect() as client:
    first_run = submit_replicate(client, 1)
    got = submit_replicate(client, 2, reuse=first_run).result()
    expected = submit_replicate(client, 2).result()
exit_with_verdict(expected, got)
