# marks: slow
# case: items
# case: proxy
# case: proxy global
"""`bind` refuses the `items()` or a mapping proxy of a dict to which another thread adds.

0.4.0 copied the items in one native call. The control has no such thread.
"""

import sys
import threading
import types

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, run_task, start_value_client

MAX_SCENE_COUNT = 8000


class Scene:
    def __init__(self, index):
        self.index = index


def has_scenes(view):
    return len(view) >= 3000


def add_scenes(scenes, stop_event):
    while not IS_CONTROL and not stop_event.wait(0.002):
        scenes[len(scenes)] = Scene(len(scenes))
        if len(scenes) == MAX_SCENE_COUNT:  # Otherwise each slow bind would slow the next further.
            for _ in range(100):
                scenes.popitem()


scenes = {index: Scene(index) for index in range(3000)}
view = types.MappingProxyType(scenes) if "proxy" in sys.argv else scenes.items()
with start_value_client() as client:
    stop_event = threading.Event()
    thread = threading.Thread(target=add_scenes, args=(scenes, stop_event))
    thread.start()
    call = [lambda: has_scenes(view)] if "global" in sys.argv else [has_scenes, view]
    outcomes = [describe_outcome(run_task, client, *call) for _ in range(20)]
    stop_event.set()
    thread.join()
exit_with_verdict([], [item for item in outcomes if item is not True])
