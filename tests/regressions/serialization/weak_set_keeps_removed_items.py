# shared-cluster: 2
"""A `WeakSet` in an output keeps an item whose last strong reference the task removes.

With `--control`, the task also discards the item from the set.
"""

import gc
import weakref

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class Layer:
    pass


@caravel.task
def build_scene():
    layers = [Layer(), Layer()]
    return layers, weakref.WeakSet(layers)


@caravel.task
def remove_layer(scene):
    layers, live_layers = scene
    if IS_CONTROL:
        live_layers.discard(layers[-1])
    layers.pop()
    gc.collect()
    return len(live_layers)


if __name__ == "__main__":
    node = remove_layer.bind(build_scene.bind())
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(node).result(TIMEOUT_S))
    exit_with_verdict(1, got)
