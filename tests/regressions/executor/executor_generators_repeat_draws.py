"""K28: a seeded generator that each executor creates is not detected, so draws repeat.

With --control, the generator is within the limits of the search, and the draw is refused.
"""

from _cases import run_programs

_CHECK = """
        def draw_slowly(index):
            time.sleep(0.3)
            return draw_number()
        run = client.submit(caravel.task(draw_slowly, retries=0).map(range(16)))
        report_case(LABEL + ", distinct draws", 16, get_call_outcome(lambda: len(set(run.result(TIMEOUT_S)))))
"""
PROGRAMS = {
    "containers": """
        import random, time
        LABEL = "K28 after 300 containers"
        @caravel.setup
        def load_model():
            global MODEL
            layers = [[index] for index in range(3 if IS_CONTROL else 300)]
            MODEL = {"layers": layers, "noise": {"options": {"generator": random.Random(0)}}}
        def draw_number():
            return MODEL["noise"]["options"]["generator"].random()
    """
    + _CHECK,
    "cache": """
        import functools, random, time
        LABEL = "K28 cache of 100 entries"
        @functools.cache
        def get_generator(seed):
            return random.Random(seed)
        def draw_number():
            generators = [get_generator(seed) for seed in range(3 if IS_CONTROL else 100)]
            return generators[-1].random()
    """
    + _CHECK,
    "library_object": """
        import argparse, random, time
        LABEL = "K28 inside a library's object"
        @caravel.setup
        def load_options():
            global OPTIONS
            OPTIONS = (dict if IS_CONTROL else argparse.Namespace)(generator=random.Random(0))
        def draw_number():
            return (OPTIONS if IS_CONTROL else vars(OPTIONS))["generator"].random()
    """
    + _CHECK,
}

if __name__ == "__main__":
    run_programs(PROGRAMS, workers=2)
