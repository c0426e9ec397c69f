# case: generator_list known-issue: K81
# case: frompyfunc msgspec
"""K81: programs whose direct call works are refused. Here a refusal counts as a failure.

With --control, each program uses the documented form.
"""

from _cases import run_programs

PROGRAMS = {
    "generator_list": """
        import numpy as np
        def spawn_generators():
            return np.random.default_rng(0).spawn(3)
        def draw_number(generators, index):
            return generators[index].random()
        node = caravel.task(spawn_generators).bind()
        task = caravel.task(draw_number, retries=0)
        nodes = [task.bind([node[index]], 0) if IS_CONTROL else task.bind(node, index) for index in range(3)]
        expected = [generator.random() for generator in spawn_generators()]
        report_case("K81 one generator of a list", expected, get_call_outcome(client.submit(nodes).result), False)
    """,
    "frompyfunc": """
        import numpy as np
        DOUBLE = (np.vectorize if IS_CONTROL else lambda f: np.frompyfunc(f, 1, 1))(lambda value: 2 * value)
        compare_call("K81 frompyfunc", client, lambda: DOUBLE(np.arange(3)).tolist(), allows_refusal=False)
    """,
    "msgspec": """
        import msgspec
        CODEC = msgspec.json if IS_CONTROL else msgspec.json.Encoder()
        compare_call("K81 msgspec encoder", client, lambda: CODEC.encode([1]), allows_refusal=False)
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS)
