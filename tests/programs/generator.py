"""Generates programs that change the settings of several modules between binds."""

import re

_MODULE_NAMES = ["first", "package.second", "package.nested.third", "fourth"]
_MODULE_HEADER = "import dataclasses, functools, os, pathlib, threading, time, types, uuid\n"
_INITIAL_VALUES = [
    "1",
    "int(os.environ.get('APP_SCALE', 1))",
    "os.getpid()",
    "time.time_ns()",
    "uuid.uuid4().int",
    "int(pathlib.Path('scale.txt').read_text())",
]
# Each has a definition of the name `N` with the value `V`, and the assignable expression for it.
_SETTINGS = [
    ("N = V", "N"),
    ("N = {'a': [0, {'b': V}]}", "N['a'][1]['b']"),
    ("N = [V] * 300", "N[200]"),
    ("N = dict.fromkeys(range(300), V)", "N[200]"),
    ("N = types.SimpleNamespace(value=V, lock=threading.Lock())", "N.value"),
    ("class N:\n    value = V", "N.value"),
    (
        "@dataclasses.dataclass(slots=True)\nclass NType:\n    value: int = V\nN = NType()",
        "N.value",
    ),
    ("@functools.cache\ndef N():\n    return [V]", "N()[0]"),
    ("@functools.lru_cache(4)\ndef N(key):\n    return {key: V}", "N('a')['a']"),
    ("def N(values=[V]):\n    return values", "N()[0]"),
    ("def N(): ...\nN.value = V", "N.value"),
    ("N = (lambda values: lambda: values)([V])", "N()[0]"),
]
# Each defines the function `R`, which reads the expression `E` of the name `N` in the module `M`.
_READERS = [
    "import {M}\ndef {R}(): return {M}.{E}",
    "from {M} import {N}\ndef {R}(): return {E}",
    "def {R}():\n    from {M} import {N}\n    return {E}",
    "def {R}():\n    import {M} as module\n    return module.{E}",
    "import {M}\ndef {R}():\n    {N} = getattr({M}, '{N}')\n    return {E}",
    "import {M}\n{R} = functools.partial(lambda module: module.{E}, {M})",
    "import {M}\nclass {R}Type:\n    def __call__(self): return {M}.{E}\n{R} = {R}Type()",
]
_SCRIPT_FUNCTIONS = """
def call_all(previous, *functions): return hash(previous), *(function() for function in functions)
nodes, expected = [], []
def add_call(function, *arguments):
    previous = (nodes[-1], expected[-1]) if len(nodes) % 3 else (0, 0)
    nodes.append(caravel.task(function, retries=0).bind(previous[0], *arguments))
    expected.append(function(previous[1], *arguments))
"""
_SCRIPT_END = """
os.remove("scale.txt")
for actual in (client.submit(nodes).result(120), caravel.run_sequential(nodes)):
    assert actual == expected, [pair for pair in zip(actual, expected) if pair[0] != pair[1]]
print(len(set(expected)))
"""


def generate_program(generator, setting_count=12, step_count=60):
    """Return a program that prints its number of distinct results, if all are as expected."""
    sources = dict.fromkeys([*_MODULE_NAMES, "__main__"], _MODULE_HEADER)
    targets, readers = [], []
    for index in range(setting_count):
        # A module imports only earlier ones.
        owner, user = sorted(generator.sample(list(sources), 2), key=list(sources).index)
        name, reader = f"setting_{index}", f"read_{index}"
        definition, expression = (
            re.sub(r"\bN", name, text) for text in generator.choice(_SETTINGS)
        )
        sources[owner] += (
            f"{definition.replace('V', generator.choice(_INITIAL_VALUES))}\n{expression}\n"
        )
        sources[user] += generator.choice(_READERS).format(M=owner, N=name, E=expression, R=reader)
        sources[user] += "\n"
        targets.append(f"{owner}.{expression}")
        readers.append(reader if user == "__main__" else f"{user}.{reader}")
    lines = [f"import {', '.join(_MODULE_NAMES)}", sources.pop("__main__"), _SCRIPT_FUNCTIONS]
    calls = []
    for index in range(3):
        first, second, third = generator.sample(readers, 3)
        lines.append(f"def task_{index}(previous): return hash(previous), {first}(), {second}()")
        calls += [f"add_call(task_{index})", f"add_call(call_all, {third}, lambda: {first}())"]
    for _ in range(step_count):
        lines.append(f"{generator.choice(targets)} = {generator.randrange(4)}")
        lines += generator.choices(calls, k=generator.randrange(3))
    files = {f"{name.replace('.', '/')}.py": source for name, source in sources.items()}
    files |= {"package/__init__.py": "", "scale.txt": "7\n"}
    return "\n".join(lines) + _SCRIPT_END + "".join(f"--- {k}\n{v}" for k, v in files.items())
