# requires: CARAVEL_TORCH_TESTS
# marks: slow
# case: reseeded
# case: loader known-issue: N647
"""A global `torch.Generator` gives `SharedGeneratorError` although no task depends on its state.

`reseeded`: each task seeds it with its own seed before it draws.
`loader`: it belongs to a `DataLoader` that does not shuffle, which draws only an unused base seed.
The control creates the generator in each task.
"""

import sys

import torch
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client
from torch.utils.data import DataLoader

import caravel

GENERATOR = torch.Generator().manual_seed(0)


def get_generator():
    return torch.Generator()


def shuffle_tiles(seed):
    generator = get_generator()
    generator.manual_seed(seed)
    return [int(tile) for tile in DataLoader(range(6), shuffle=True, generator=generator)]


def sum_tiles(scale):
    return sum(int(tile) * scale for tile in DataLoader(range(6), generator=get_generator()))


if not IS_CONTROL:

    def get_generator():
        return GENERATOR


function = sum_tiles if "loader" in sys.argv else shuffle_tiles
with start_value_client() as client:
    got = describe_outcome(client.submit(caravel.task(function).map([1, 2])).result)
exit_with_verdict([function(1), function(2)], got)
