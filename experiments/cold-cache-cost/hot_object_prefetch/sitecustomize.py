"""Load the hot objects of an event in parallel, before the interpreter misses on each in turn.

Put this directory on PYTHONPATH. A worker's pid modulo 3 selects its variant: no prefetch, the
first cache line of each object, or every line. Requires numpy. See journal/peak-load.md.
"""

import ctypes
import functools
import os
import sys
from collections import Counter

TRAINING_EVENT_COUNT = 100
MIN_USE_FRACTION = 0.3
LINE_SIZE = 64


class HotSet:
    def __init__(self):
        self.event_count = 0
        self.prefetch = int
        self._objects, self._use_counts = {}, Counter()

    def record_event(self, function, arguments):
        used_objects = {}

        def record_call(frame, event, _):
            if event == "call":
                code, owner = frame.f_code, frame.f_locals.get("self")
                method = getattr(type(owner), code.co_name, frame.f_globals.get(code.co_name))
                for item in (code, code.co_consts, frame.f_globals, owner, type(owner), method):
                    used_objects[id(item)] = item

        sys.setprofile(record_call)
        function(*arguments)
        sys.setprofile(None)
        self._objects |= used_objects
        self._use_counts.update(used_objects.keys())
        self.event_count += 1
        if self.event_count == TRAINING_EVENT_COUNT:
            self._build_prefetch()

    def _build_prefetch(self):
        min_count = MIN_USE_FRACTION * TRAINING_EVENT_COUNT
        objects = [
            self._objects[key] for key, count in self._use_counts.items() if count > min_count
        ]
        if os.getpid() % 3 == 1:
            self.prefetch = objects.copy
        elif os.getpid() % 3 == 2:
            numpy = sys.modules["numpy"]
            sizes = [400 if isinstance(item, type) else item.__sizeof__() for item in objects]
            addresses = numpy.array(
                [
                    id(item) + offset
                    for item, size in zip(objects, sizes, strict=True)
                    for offset in range(0, 48 if type(item) is dict else size, LINE_SIZE)
                ]
            )
            base = int(addresses.min())
            offsets = addresses - base
            memory = (ctypes.c_uint8 * (int(offsets.max()) + 1)).from_address(base)
            self.prefetch = functools.partial(numpy.frombuffer(memory, numpy.uint8).take, offsets)


def wrap_handler(owner_type, name, get_hot_set):
    handler = getattr(owner_type, name)

    def handle_event(*arguments):
        hot_set = get_hot_set(arguments[0])
        if hot_set.event_count < TRAINING_EVENT_COUNT and len(arguments) <= 2:
            return hot_set.record_event(handler, arguments)
        hot_set.prefetch()
        return handler(*arguments)

    setattr(owner_type, name, handle_event)


def patch_launcher():
    module = sys.modules.get("caravel.cluster.node_process")
    if module is None or hasattr(module, "numpy"):
        return
    module.numpy, run_worker_node = __import__("numpy"), module.run_worker_node

    def run_patched_node(*arguments):
        from caravel.transport.connection import Connection
        from caravel.worker.execution.executor_connection import ExecutorConnection

        store_set, peer_set, executor_set = HotSet(), HotSet(), HotSet()
        method_type = type(store_set.record_event)
        wrap_handler(
            Connection,
            "data_received",
            lambda item: store_set if type(item.on_message) is method_type else peer_set,
        )
        wrap_handler(ExecutorConnection, "data_received", lambda _: executor_set)
        run_worker_node(*arguments)

    module.run_worker_node = run_patched_node


os.register_at_fork(before=patch_launcher)
