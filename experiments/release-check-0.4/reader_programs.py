"""Prints programs for compare_programs.py whose tasks read what an argument shares with a global.

Each must give its direct result with `bind`, `map`, a sweep with `reuse` and a returned graph.
"""

PROGRAM = """\
=== {name}
import array, collections, copy, dataclasses, enum, functools, io, logging, re, threading, types
import numpy as np, pandas as pd, pyarrow as pa
{definitions}
SCALE, HIDDEN = 1, collections.deque([[1]])
def describe(value, extra=None):
    import lazy
    return SCALE, lazy.GAIN, len(HIDDEN), repr(({expression}))
task = caravel.task(describe, retries=0)
nested = caravel.task(lambda options: describe(options["value"]), retries=0)
def bind_all():
    return [
        task.bind(VALUE), task.bind(VALUE, HIDDEN[0]), nested.bind({{"value": VALUE}}),
        nested.bind({{"value": VALUE, "extra": HIDDEN[0]}}), *task.map([VALUE], extra=HIDDEN[0]),
    ]
def compare(label, get_results):
    try: results = get_results()
    except Exception as error: return print("@error", label, repr(error)[:330])
    expected = [describe(VALUE)] * 5
    print("@equal" if results == expected else f"@different {{label}} {{expected[0]}} {{results}}")
with caravel.connect() as client:
    run = None
    for SCALE in 1, 2, 3:
        compare("reuse", (run := client.submit(bind_all(), reuse=run)).result)
    compare("sequential", lambda: caravel.run_sequential(bind_all()))
    compare("returned", client.submit(caravel.task(bind_all, retries=0).bind()).result)
--- lazy.py
GAIN = 2"""
FRAME = "F = pd.DataFrame({'a': np.arange(4e4), 'b': 1, 's': 'x', 't': pd.Timestamp(0, tz='UTC')})"
SAMPLES = "X = np.arange(60.0).reshape(20, 3); Y = np.arange(20) % 2"
# By name, the definitions of `VALUE` and of other globals, and an expression that reads both.
CASES = {
    "forest": (
        f"from sklearn.ensemble import RandomForestClassifier as C; {SAMPLES}\n"
        "M = C(3, random_state=0).fit(X, Y); VALUE = M.estimators_[1]",
        "value.predict(X), M.predict(X), value.tree_.node_count",
    ),
    "pipeline": (
        f"from sklearn import pipeline as p, preprocessing as s, neighbors as n; {SAMPLES}\n"
        "M = p.make_pipeline(s.StandardScaler(), n.KNeighborsClassifier()).fit(X, Y)\n"
        "VALUE = M[-1], X[:5], M.get_params()",
        "value[0].predict(value[1]), M.predict(X), value[2]",
    ),
    "frame_slice": (f"{FRAME}; VALUE = F.iloc[5:9]", "value, F.shape"),
    "frame_columns": (
        f"{FRAME}; F['c'] = F.s.astype('category'); F['n'] = F.b.astype('Int64')\n"
        "A, B = F.a.values, F.c.cat.codes.values; VALUE = F",
        "value.tail(2), A.sum(), B.sum()",
    ),
    "frame_parts": (
        f"{FRAME}; VALUE = F.columns, F.index, F.s.array, F.a, F.dtypes, F.attrs",
        "value, F.shape",
    ),
    "frame_group": (f"{FRAME}; VALUE = F.groupby('s')", "value.a.sum(), F.shape"),
    "arrow_of_frame": (f"{FRAME}; VALUE = pa.table(F).slice(3, 2)", "value.to_pylist(), F.shape"),
    "frame_of_arrow": (
        f"{FRAME}; T = pa.table(F); VALUE = T.to_pandas(split_blocks=True), F",
        "value[0].tail(1), value[1].tail(1), T.num_rows",
    ),
    "arrow_types": (
        "A = np.arange(3.0); S = pa.array(['', '', ''])\n"
        "T = pa.table([A, S, S.dictionary_encode(), pa.nulls(3), [[], [1], None]], list('abcde'))\n"
        "VALUE = T.to_batches(), T['a'], T.slice(0, 0), A[1:], pa.py_buffer(b''), bytearray()",
        "value[0], value[1].to_pylist(), value[2:4], T.schema.names, A",
    ),
    "many_arrays": (
        "L = [np.full(3, index) for index in range(3000)]; VALUE = L[5:300], pa.array(L[7])",
        "sum(value[0]), value[1].to_pylist(), len(L)",
    ),
    "xarray": (
        "import xarray as xr\n"
        "D = xr.Dataset({'v': ('x', np.ones(4), {'k': [1]})}, {'x': range(4)})\n"
        "VALUE = D.v[1:], D.v.attrs, D.v",
        "value[0].values, value[1], float((value[2] + D.v).sum())",
    ),
    "sparse_and_masked": (
        "import scipy.sparse; S = scipy.sparse.eye(4).tocsr(); M = np.ma.masked_less(range(4), 2)\n"
        "VALUE = S.T, S.data, M[1:], M.mask, M.data, np.asmatrix(S.data)",
        "value[0].sum(), value[1:], S.sum(), M",
    ),
    "pydantic": (
        "import pydantic\nclass C(pydantic.BaseModel): bands: list; options: dict = {}\n"
        "M = C(bands=[1]); VALUE = M.bands, vars(M), M.model_fields_set, M",
        "value, M",
    ),
    "resources": (
        "import sqlite3\nclass E(enum.Enum): A = [1]\n"
        "G = [sqlite3.connect('a'), logging.getLogger('a'), threading.Lock(), re.compile('a'), E.A]"
        "\nVALUE = G[1], G[3], G[4], E.A.value",
        "value[0].name, value[1:], G[0].execute('select 1').fetchall()",
    ),
    "setup_value": (
        "@caravel.setup\ndef load_model():\n    global M\n"
        "    M = collections.OrderedDict(a=[1], b=np.ones(3), c=io.StringIO('a'), d=bytearray(2))\n"
        "VALUE = list(M.values())",
        "value[:2], value[2].getvalue(), value[3], len(M)",
    ),
    "state_hooks": (
        "class C:\n    def __init__(self): self.items, self.cache = [1, 2], {'a': [3]}\n"
        "    def __getstate__(self): return {'items': self.items}\n"
        "    def __setstate__(self, state): self.items, self.cache = state.pop('items'), {}\n"
        "M = C(); VALUE = M.items, M.cache, vars(M)",
        "value, M.items",
    ),
    "consumed_state": (
        "class C:\n    def __init__(self): self.options = {'a': 1, 'b': 2}\n"
        "    def __getstate__(self): return self.options\n"
        "    def __setstate__(self, state): self.options = {'a': state.pop('a'), **state}\n"
        "M = C(); VALUE = M.options",
        "value, M.options",
    ),
    "cycles": (
        "class C:\n    def __init__(self, key): self.key, self.peers = key, []\n"
        "    def read_key(self): return self.key\n"
        "A, B = C(1), C(2); A.peers.append(B); B.peers.append(A); G = {A: B}\n"
        "VALUE = B, A.read_key, functools.partial(len, A.peers)",
        "value[0].peers[0].key, value[1](), value[2](), len(G)",
    ),
    "cached_result": (
        "@functools.cache\ndef load_table(): return {'a': [1]}\nVALUE = load_table()['a']",
        "value, load_table()",
    ),
    "rows": (
        "G = [{'i': index, 't': [index]} for index in range(3000)]; VALUE = G[::2]",
        "len(value), value[-1], len(G)",
    ),
    "overlapping_rows": (
        "G = [{'i': index, 't': {index}} for index in range(3000)]; A = G[::2]\n"
        "VALUE = A, G[::3], A, G[6], {(row['i'], None): (row, [row['t']]) for row in A}",
        "value[0][3], value[1][2] is value[0][3] is value[3] is G[6], value[4][6, None]",
    ),
    "nested_rows": (
        "C = {'a': [1]}; G = [list(range(200)) for _ in range(200)]\n"
        "VALUE = G[:150], [[{'c': C, 'a': C['a']} for _ in range(130)] for _ in range(130)]",
        "sum(map(sum, value[0])), value[1][5][7], value[1][9][9]['c'] is C, len(G)",
    ),
    "rows_with_objects": (
        "import datetime, pathlib\nR = collections.namedtuple('R', 'tags')\n"
        "G = [{'p': pathlib.Path('a'), 'd': datetime.date.min, 't': [i]} for i in range(300)]\n"
        "VALUE = G[1:], [R(row['t']) for row in G], {float('nan'): row for row in G}",
        "value[0][5], value[1][5], list(value[2].values())[5], len(G)",
    ),
    "memory_map": (
        "np.save('a.npy', np.arange(9.0)); M = np.load('a.npy', mmap_mode='r')\n"
        "B = array.array('d', [1, 2]); VALUE = M[2:], pa.array(M), np.frombuffer(B)",
        "float(value[0].sum()), len(value[1]), value[2], float(M.sum()), B",
    ),
}

if __name__ == "__main__":
    for name, (definitions, expression) in CASES.items():
        print(PROGRAM.format(name=name, definitions=definitions, expression=expression))
