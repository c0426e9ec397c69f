"""Generates programs that write to values with aliases and equal copies, and describe them all.

With the argument `direct`, a program makes plain calls. Otherwise it submits them.
"""

from caravel.protocol import limits
from caravel.serialization import values
from caravel.serialization.arguments import encoder, pickler
from caravel.serialization.pickling import columns
from caravel.serialization.task_state import buffers, large_collections

_SIZE_THRESHOLDS = (
    *(limits.MAX_INLINE_LITERAL_SIZE, limits.MAX_INLINE_OUTPUT_SIZE, limits.MAX_HEAP_OBJECT_SIZE),
    *(limits.MAX_PACKED_LITERAL_SIZE, limits.MAX_COPIED_INPUT_SIZE, buffers.MIN_TRACKED_SIZE),
    *(columns.MIN_OUT_OF_BAND_SIZE, values.MIN_ALIGNED_BYTES_SIZE),
)
_LENGTH_THRESHOLDS = (
    *(encoder._MIN_BUNDLED_PART_COUNT, columns._MAX_FIELD_COUNT, columns.MIN_COLUMN_LENGTH),
    *(pickler.MIN_SHARED_COLLECTION_LENGTH, large_collections._MIN_LENGTH),
)
# The first offset leaves room for the header of a serialized value.
SIZES = sorted({max(32, size + step) for size in _SIZE_THRESHOLDS for step in (-192, -16, 0, 16)})
LENGTHS = sorted({length + step for length in _LENGTH_THRESHOLDS for step in (-1, 0, 1)})

_HEADER = """
import copy, datetime, hashlib, json, math, types
import numpy as np, pandas as pd, scipy.stats
Point = collections.namedtuple("Point", "index tags")
@dataclasses.dataclass(frozen=True)
class Tile:
    index: int
    tags: list
class Holder:
    def __init__(self, value): self.value = value
class Scaled(dict):
    def __setitem__(self, key, value): super().__setitem__(key, value * 2)
FIT = scipy.stats.linregress([1, 2, 3], [1, 3, 4])
def enclose(value): return lambda: value
def describe(value):
    if type(value) in (int, str): return value
    if np.ma.isMaskedArray(value): return describe([value.data, np.ma.getmaskarray(value)])
    if isinstance(value, np.ndarray) and value.dtype != object:
        axes = [abs(step) for size, step in zip(value.shape, value.strides) if size > 1]
        return [str(value.dtype), value.shape, np.argsort(axes).tolist(), describe(value.tobytes())]
    if isinstance(value, bytes | bytearray): return hashlib.sha256(value).hexdigest()[:8]
    if isinstance(value, pd.DataFrame): return describe([value[x].to_numpy(float) for x in value])
    if isinstance(value, types.FunctionType): return describe(value())
    if isinstance(value, float): return repr(value), value is np.nan, value is math.nan
    if isinstance(value, list) and len(value) > 16: value = [len(value), *value[:6], *value[-6:]]
    items = value.items() if isinstance(value, dict) else value
    is_collection = isinstance(value, dict | list | tuple | np.ndarray)
    content = [*map(describe, items)] if is_collection else hasattr(value, "__dict__") or str(value)
    attributes = sorted((k, describe(x)) for k, x in getattr(value, "__dict__", {}).items())
    return describe(repr([type(value).__name__, content, attributes]).encode())
def write(value):
    if isinstance(value, pd.DataFrame): value.iloc[0, 0] = value.iloc[1, 0]
    elif isinstance(value, np.ma.MaskedArray): value[(0,) * value.ndim] = np.ma.masked
    elif isinstance(value, np.ndarray) and value.dtype.hasobject: write(value[0])
    elif isinstance(value, np.ndarray): value += 1
    elif isinstance(value, bytearray): value[0] += 1
    elif isinstance(value, types.FunctionType): write(value())
    elif isinstance(value, Holder): write(value.value)
    elif isinstance(value, tuple): write(value[-1])
    elif isinstance(value, dict): value[len(value)] = 1
    elif isinstance(value, list): value.append(len(value))
def update(items):
    descriptions = [list(map(describe, items))]
    for item in items:
        write(item)
        descriptions.append(list(map(describe, items)))
    return descriptions
def enclose_update(items): return lambda: update(items)
IS_DIRECT = sys.argv[1:] == ["direct"]
def call(function, *args):
    return function(*args) if IS_DIRECT else caravel.task(function, retries=0).bind(*args)
def read_outcome(build, convert=lambda value: value):
    try:
        return convert(build() if IS_DIRECT else client.submit(build()).result(120))
    except Exception as error:
        if IS_DIRECT: raise
        return repr(error)[:500]
outcomes = []
"""
# Each kind has expressions for a value, for objects in it, and for views of its memory.
_ROW_KINDS = [
    ("{'index': index, 'tags': []}", ["X[1]", "X[2]['tags']"]),
    ("[index, [index]]", ["X[1]", "X[0][1]"]),
    ("(index, [])", ["X[1][1]"]),
    ("Point(index, [])", ["X[1].tags"]),
    ("Tile(index, [])", ["X[1].tags"]),
    ("Holder([index])", ["X[1]", "X[0].value"]),
    ("np.zeros(2)", ["X[1]"]),
    ("np.ma.masked_array(np.zeros(2), False)", ["X[1]"]),
    ("Scaled(index=index)", ["X[1]"]),
    ("FIT", []),
    ("[np.nan, math.nan, 0.5, None][index % 4]", []),
    ("[np.float32(index), str(index), datetime.date(2020, 1, 1)][index % 3]", []),
]
_KINDS = [
    ("np.zeros(SIZE // 8)", [], ["X[1:]", "X[::-2]", "X.view('i8')"]),
    ("np.zeros((2, 2, SIZE // 16), 'f4')", [], ["X.T", "np.moveaxis(X, 0, -1)", "X[:, 1]"]),
    ("np.moveaxis(np.zeros((2, 2, SIZE // 16), 'f4'), 0, -1)", [], ["X[1]"]),
    ("np.ma.masked_array(np.zeros(SIZE // 8), False)", [], ["X[:2]", "X.data"]),
    ("bytearray(SIZE)", [], []),
    ("bytes(SIZE)", [], []),
    ("pd.DataFrame({'a': pd.Categorical(range(LENGTH)), 'b': 0.0})", ["X.assign(c=X['a'])"], []),
    ("pd.DataFrame({'a': np.arange(SIZE // 8.0)})", ["X.reset_index(drop=True)"], []),
    *((f"[{row} for index in range(LENGTH)]", parts, []) for row, parts in _ROW_KINDS),
    *((f"{{index: {row} for index in range(LENGTH)}}", parts, []) for row, parts in _ROW_KINDS[:2]),
]
_WRAPPERS = ["X", "X", "X", "Holder(X)", "enclose(X)", "(0, X)", "(*range(LENGTH), X)"]
# Each has statements, and whether it sends all items together. Only then do views stay views.
_ROUTES = {
    "argument": ("read_outcome(lambda: call(update, CREATE()))", True),
    "closure": ("read_outcome(lambda: call(enclose_update(CREATE())))", True),
    "global": ("ITEMS = CREATE()\nread_outcome(lambda: call(lambda: update(ITEMS)))", True),
    "output": ("read_outcome(lambda: call(update, call(CREATE)))", True),
    "forwarded": ("read_outcome(lambda: call(update, call(list, CREATE())))", True),
    "result": ("read_outcome(lambda: call(CREATE), update)", True),
    "arguments": ("read_outcome(lambda: call(lambda *items: update(items), *CREATE()))", False),
    "argument_and_global": (
        "ITEM, *ITEMS = CREATE()\nread_outcome(lambda: call(lambda x: update([x, *ITEMS]), ITEM))",
        False,
    ),
}


def generate_value_program(generator):
    """Return a program that prints a JSON list of outcomes, and the source of each case."""
    cases = [
        _generate_case(generator, f"create_{route}_{index}", kind, *_ROUTES[route])
        for index, kind in enumerate(_KINDS)
        for route in generator.sample(list(_ROUTES), 4)
    ]
    # The storage of an array depends on its size, so every route also gets the largest one.
    kind = f"np.zeros({max(SIZES) // 8})", *_KINDS[0][1:]
    cases += [_generate_case(generator, f"create_{name}", kind, *_ROUTES[name]) for name in _ROUTES]
    return _HEADER + "".join(cases) + "print(json.dumps(outcomes))\n", cases


def _generate_case(generator, name, kind, statements, has_views):
    def fill_template(template, value=""):
        text = template.replace("SIZE", str(generator.choice(SIZES)))
        return text.replace("LENGTH", str(generator.choice(LENGTHS))).replace("X", value)

    template, parts, views = kind
    expression = fill_template(template)
    aliases = ["X", *parts, *parts, *(views if has_views else ())]
    items = ["first", "second"]
    for _ in range(generator.randint(1, 3)):
        items.append(fill_template(generator.choice(aliases), generator.choice(items[:2])))
    generator.shuffle(items)
    items = [fill_template(generator.choice(_WRAPPERS), item) for item in items]
    *setup, last_line = statements.replace("CREATE", name).splitlines()
    lines = [f"def {name}():", f"    first, second = {expression}, {expression}"]
    lines += [f"    return [{', '.join(items)}]", *setup, f"outcomes.append({last_line})", ""]
    return "\n".join(lines)
