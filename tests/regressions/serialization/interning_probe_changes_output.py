# shared-cluster: 2
"""Serializing an output calls its class's `__new__`, whose side effects change that output.

A returned registry grows without end, or gets an extra item.
With `--control`, the classes register their instances in `__init__`.
"""

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class Scene:
    instances = []
    events = []

    def __new__(cls):
        scene = super().__new__(cls)
        if not IS_CONTROL:
            scene.register_instance()
        return scene

    def __init__(self):
        if IS_CONTROL:
            self.register_instance()

    def register_instance(self):
        self.instances.append(self)
        self.events.append("created")


@caravel.task
def create_scene():
    return Scene(), Scene.events


@caravel.task(timeout=TIMEOUT_S / 2, retries=0)
def list_scenes():
    Scene(), Scene()
    return Scene.instances


if __name__ == "__main__":
    first, second = create_scene.bind(), list_scenes.bind()
    with start_value_cluster() as cluster, cluster.connect() as client:
        events = describe_outcome(lambda: client.submit(first).result(TIMEOUT_S)[1])
        count = describe_outcome(lambda: len(client.submit(second).result(TIMEOUT_S)))
    exit_with_verdict((["created"], 2), (events, count))
