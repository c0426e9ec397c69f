# case: K25
# case: K26
# case: K30
"""K25, K26 and K30: `reuse` and `idempotency_key` return the outputs of a different computation.

With --control, the difference is in an argument.
"""

from _cases import run_programs

PROGRAMS = {
    "K25": """
        import random
        draw_number = caravel.task(lambda seed: random.random())
        def submit_draw(seed, **options):
            random.seed(seed)
            return client.submit(draw_number.bind(seed if IS_CONTROL else None), **options)
        first_run = submit_draw(0)
        first_run.wait(TIMEOUT_S)
        report_case("K25", submit_draw(1).result(), submit_draw(1, reuse=first_run).result())
    """,
    "K26": """
        import random
        draw_number = caravel.task(lambda index: random.random())
        @caravel.task
        def draw_numbers(count):
            return draw_number.map([(count, index) if IS_CONTROL else index for index in range(count)])
        first_run = client.submit(draw_numbers.map([3, 2]))
        first_run.wait(TIMEOUT_S)
        groups = client.submit(draw_numbers.map([3, 4, 5]), reuse=first_run).result(TIMEOUT_S)
        report_case("K26 distinct values", 12, len({value for group in groups for value in group}))
    """,
    "K30": """
        import os
        def submit_keyed(function, version, key, **options):
            node = caravel.task(function).bind(version if IS_CONTROL else 0)
            return get_call_outcome(lambda: client.submit(node, idempotency_key=key, **options).result())
        def read_threshold(version):
            return THRESHOLD
        for THRESHOLD in 1, 2:
            got = submit_keyed(read_threshold, THRESHOLD, "global")
        report_case("K30 global", 2, got)
        def read_date(version):
            return os.environ["SCENE_DATE"]
        for date in "01-08", "01-09":
            got = submit_keyed(read_date, date, "variable", environment_variables={"SCENE_DATE": date})
        report_case("K30 variable", "01-09", got)
        def classify(version):
            return "old"
        submit_keyed(classify, 1, "body")
        def classify(version):
            return "new"
        report_case("K30 function body", "new", submit_keyed(classify, 2, "body"))
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS)
