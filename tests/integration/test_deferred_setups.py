"""`caravel.setup(in_client=False)`. Each program has its own process, since setups are global."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

PRELUDE = """
import os, pytest, caravel
client = caravel.connect()
def compute(outputs):
    return client.submit(outputs).result(120)
def record_call(name):
    with open("calls.txt", "a") as file:
        file.write(f"{name} {os.getpid()}\\n")
def list_calls():
    return [line.split() for line in open("calls.txt")] if os.path.exists("calls.txt") else []
"""

PROGRAMS = {}
PROGRAMS["only the executors of readers call it, once each"] = """
SCALE = 3

class Model:
    def predict(self, value):
        return self.weight * value + OFFSET

@caravel.setup(in_client=False)
def load_model():
    global MODEL
    record_call("model")
    MODEL = Model()
    MODEL.weight = SCALE

@caravel.task
def load_tile(index):
    return index

def apply_model(value):
    return MODEL.predict(value)

@caravel.task(cpus=1)
def predict(value):
    return apply_model(value), str(os.getpid())

assert compute(load_tile.map(range(20))) == list(range(20))
assert list_calls() == [] and "MODEL" not in globals()
SCALE, OFFSET = 100, 1
results = compute(predict.map(load_tile.map(range(20))))
OFFSET = 2
results.append(compute(predict.bind(0)))
assert [value for value, _ in results] == [3 * index + 1 for index in range(20)] + [2]
assert sorted(pid for _, pid in list_calls()) == sorted({pid for _, pid in results})
assert "MODEL" not in globals()
"""
PROGRAMS["a task that only binds a reader does not call it"] = """
MODEL = None

@caravel.setup(in_client=False)
def load_model():
    global MODEL
    assert os.environ["OMP_NUM_THREADS"] == "2"
    MODEL = [5]

@caravel.task(cpus=2, retries=0)
def predict(value):
    return MODEL[0] * value

@caravel.task(retries=0)
def plan_round(count):
    return [predict.map([count]), plan_round.bind(count - 1)] if count else []

@caravel.task(cpus=2)
def call_directly():
    return predict(2)

assert compute(plan_round.bind(2)) == [[10], [[5], []]]
assert compute(call_directly.bind()) == 10
"""
PROGRAMS["it changes a dict, uses an earlier one, and is replaced"] = """
MODELS = {}

@caravel.setup(in_client=False)
def load_weights():
    global WEIGHTS
    WEIGHTS = 7

@caravel.setup(in_client=False)
def load_unused():
    global UNUSED
    UNUSED = 1 / 0

@caravel.setup(in_client=False)
def load_models():
    MODELS["water"] = WEIGHTS

ALIAS = MODELS
read_models = caravel.task(lambda: [MODELS["water"], ALIAS["water"]])
assert compute(read_models.bind()) == [7, 7]

@caravel.setup(in_client=False)
def load_models():
    MODELS["water"] = WEIGHTS + 1

assert compute(read_models.bind()) == [8, 8] and MODELS == {}
WEIGHTS = 1
assert compute(caravel.task(lambda: WEIGHTS).bind()) == 1
MODELS["cloud"] = 1
with pytest.raises(caravel.SerializationError, match="MODELS has changed since"):
    compute(read_models.bind())
"""
PROGRAMS["a failure fails only its readers, and a retry calls it again"] = """
@caravel.setup(in_client=False)
def load_model():
    global MODEL
    MODEL = open("weights.txt").read()

predict = caravel.task(lambda: MODEL, retries=0)
run = client.submit(predict.bind())
with pytest.raises(caravel.RunFailedError, match="weights.txt"):
    run.result(120)
assert compute(caravel.task(abs).bind(-1)) == 1
with open("weights.txt", "w") as file:
    file.write("weights")
assert run.retry().result(120) == "weights"
"""
PROGRAMS["run_sequential and replay_task call it once, and leave the global"] = """
MODEL = None

@caravel.setup(in_client=False)
def load_model():
    global MODEL
    record_call("model")
    MODEL = [4]

predict = caravel.task(lambda value: MODEL[0] * value)
assert caravel.run_sequential(caravel.task(abs).bind(-1)) == 1 and list_calls() == []
assert caravel.run_sequential(predict.map([1, 2])) == [4, 8] and MODEL is None
run = client.submit(predict.bind(3))
assert run.result(120) == run.replay_task(0) == 12 and MODEL is None
assert [pid for _, pid in list_calls()].count(str(os.getpid())) == 1 and len(list_calls()) == 2
"""
PROGRAMS["only executors import its local module"] = """
import sys
with open("network.py", "w") as file:
    file.write("import threading\\nLOCK = threading.Lock()\\nclass Network:\\n    size = 9\\n")

@caravel.setup(in_client=False)
def load_model():
    global MODEL
    from network import Network
    MODEL = Network()

assert compute(caravel.task(lambda: MODEL.size).bind()) == 9
assert "network" not in sys.modules
"""
PROGRAMS["the steps around a reader in another pool do not call it"] = """
import dask

@caravel.setup(in_client=False)
def load_model():
    global MODEL
    record_call(os.environ.get("CUDA_VISIBLE_DEVICES"))
    MODEL = 10

class Segmenter:
    def __call__(self, value):
        return value * MODEL

def increment(value):
    return value + 1

@caravel.task
def apply(function, value):
    return function(value)

options = {"pool": "gpu", "resources": {"gpu": 1}}
apply_on_gpu = apply.options(**options)
with caravel.LocalCluster(workers=1, replicas=1) as cluster, cluster.connect() as client:
    cluster.add_worker(**options)
    segmented = apply_on_gpu.bind(Segmenter(), apply.bind(increment, 1))
    assert compute(apply.bind(increment, segmented)) == 21
    graph = {"a": (apply, increment, 1), "b": (apply_on_gpu, Segmenter(), "a")}
    assert client.submit_graph(graph, "b").result(120) == 20
    loaded = dask.delayed(increment)(1)
    with dask.annotate(**options):
        delayed = dask.delayed(Segmenter())(loaded)
    assert dask.delayed(increment)(delayed).compute(scheduler=client.get) == 21
    assert {device for device, _ in list_calls()} == {"0"}
    # A task without resources still calls it for its own argument.
    assert dask.delayed(Segmenter())(delayed).compute(scheduler=client.get) == 200
    assert compute(apply.bind(Segmenter(), segmented)) == 200
"""
PROGRAMS["its error is no allowed failure"] = """
@caravel.setup(in_client=False)
def load_model():
    global MODEL
    MODEL = open("missing.pt").read()

with pytest.raises(caravel.RunFailedError, match="missing.pt"):
    compute(caravel.task(lambda: MODEL, allow_failure=True, retries=0).bind())
"""
PROGRAMS["bad definitions are refused"] = """
class State:
    model = None

with pytest.raises(caravel.GraphError, match="assigns no global"):
    caravel.setup(in_client=False)(lambda: None)
with pytest.raises(caravel.GraphError, match="in_client='no'"):
    caravel.setup(in_client="no")
with pytest.raises(caravel.GraphError, match="an attribute of State"):
    @caravel.setup(in_client=False)
    def load_model():
        State.model = 1
assert compute(caravel.task(lambda: State.model).bind()) is None
"""


@pytest.mark.parametrize("name", PROGRAMS)
def test_program(name, cluster, tmp_path):
    (tmp_path / "program.py").write_text(PRELUDE + PROGRAMS[name])
    variables = os.environ | {"CARAVEL_CLUSTER": str(cluster.cluster_file)}
    assert (
        subprocess.run([sys.executable, "program.py"], cwd=tmp_path, env=variables).returncode == 0
    )


def test_segmentation_example_runs_without_a_gpu(tmp_path, monkeypatch):
    pytest.importorskip("torch")
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    script_path = Path(__file__).parents[2] / "examples" / "segment_tiles.py"
    command = [sys.executable, script_path, tmp_path, "--tile-count=6", "--tile-size=64"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert float(re.fullmatch(r"6 tiles, ([\d.]+)% .*\n", output)[1]) > 95
