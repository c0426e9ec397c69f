"""The pipeline load with item edges, Dask, allowed failures, literals, pools and packages."""

import dataclasses
import hashlib
import itertools
import os
import time

import dask
import dask.array
import dask.dataframe
import numpy as np
import pandas as pd

from tests.faults.harness.graphs import choose_weighted
from tests.faults.harness.pipeline_load import PipelineLoad
from tests.faults.harness.pipeline_tasks import PACKAGE_NAME
from tests.faults.harness.pipelines import Pipeline, Step, add_results, generate_pipeline
from tests.faults.harness.records import append_record
from tests.faults.harness.values import encode_value
from tests.package_index import build_wheel

GPU_POOL = "gpu"
_EXCHANGE_FORMS = ["bytes", "array", "masked", "array with session", "masked with session"]
_EXCHANGE_WIDTH = 6
_STRIPED_RESULT_FACTOR = 3  # At `MIN_SPREAD_SCALE`, such a result has over 16 MB.
_LITERAL_SIZES = (400_000, 2_000_000, 9_000_000)
_DASK_BLOCK_COUNT = 8
_DASK_BLOCK_DURATION_S = 0.1


def get_index_directory(directory):
    return directory / "package-index"


class FeatureLoad(PipelineLoad):
    def __init__(self, cluster_file, directory, settings):
        super().__init__(cluster_file, directory, settings)
        self._package_directory = get_index_directory(directory) / PACKAGE_NAME.replace("_", "-")
        self._package_versions = itertools.count(1)

    def _generate_pipeline(self, generator):
        scale = self._settings.scale
        kind = choose_weighted(generator, {"dask": 2, "exchange": 3, "other": 5})
        if kind == "dask":
            return DaskPipeline([], [], is_shuffle=generator.random() < 0.5)
        generate = _generate_exchange if kind == "exchange" else generate_pipeline
        return _add_features(generate(generator, scale), generator)

    def _complete_run(self, client, generator, pipeline, method, sources):
        if pipeline.list_requirements():
            self._publish_release()
        return super()._complete_run(client, generator, pipeline, method, sources)

    def _publish_release(self):
        """The unfinished runs and their retries must keep the version of their lock."""
        with self._lock:
            version = next(self._package_versions)
            self._package_directory.mkdir(parents=True, exist_ok=True)
            name = f"{PACKAGE_NAME}-{version}-py3-none-any.whl"
            (self._package_directory / name).write_bytes(build_wheel(PACKAGE_NAME, str(version)))
            with open(path := self._package_directory / "new.html", "w") as file:
                for wheel_path in self._package_directory.glob("*.whl"):
                    file.write(f'<a href="{wheel_path.name}">{wheel_path.name}</a>\n')
            os.replace(path, path.with_name("index.html"))


def _generate_exchange(generator, scale):
    """Each task of a stage takes one item of every task of the stage before."""
    steps, inputs, form = [], [], generator.choice(_EXCHANGE_FORMS)
    for item_count in (_EXCHANGE_WIDTH, _EXCHANGE_WIDTH, 0):
        size = generator.choice([6_000, 100_000])
        steps += [
            Step(inputs, size, form, 0.15, item_count=item_count, is_returned=index == 0)
            for index in range(_EXCHANGE_WIDTH)
        ]
        inputs = list(range(len(steps) - _EXCHANGE_WIDTH, len(steps)))
    return add_results(steps, generator, scale)


def _add_features(pipeline, generator):
    steps, body = pipeline.steps.copy(), range(pipeline.outputs[0])

    def update_steps(numbers, **fields):
        for number in numbers:
            steps[number] = dataclasses.replace(steps[number], **fields)

    def sample_body(share):
        return [number for number in body if generator.random() < share]

    for number in generator.sample(pipeline.outputs, 2):
        update_steps([number], size=_STRIPED_RESULT_FACTOR * steps[number].size)
    if generator.random() < 0.3:
        # The `source` of each raster is a nonce of its own.
        numbers = [x for x in sample_body(0.3) if steps[x].form != "raster"]
        update_steps([x for x in numbers if steps[x].size < 10**6], item_count=3)
    if generator.random() < 0.45:
        kind = choose_weighted(generator, {"exception": 3, "crash": 1})
        numbers = [x for x in body if not (steps[x].item_count or steps[x].is_returned)]
        update_steps(generator.sample(numbers, min(len(numbers), 1)), allowed_failure=kind)
    if generator.random() < 0.3:  # These fail while other tasks run.
        update_steps([x for x in sample_body(0.15) if not steps[x].allowed_failure], is_gate=True)
    if generator.random() < 0.4:  # Several runs share each literal.
        literal = f"{generator.randrange(4):016x}", generator.choice(_LITERAL_SIZES)
        update_steps(sample_body(0.7), literal=literal)
    if generator.random() < 0.35:
        update_steps(sample_body(0.15), pool=GPU_POOL)
        update_steps(sample_body(0.15), pool=GPU_POOL, uses_gpu=True)
    if generator.random() < 0.15:
        update_steps(sample_body(0.5), imports_package=True)
    return dataclasses.replace(pipeline, steps=steps)


@dataclasses.dataclass(frozen=True)
class DaskPipeline(Pipeline):
    """It has no steps. Its result's token is the digest of an array that NumPy also computes."""

    is_shuffle: bool = False

    def build_nodes(self, client, directory):
        blocks = [
            dask.delayed(load_block)(str(directory), self.key, index)
            for index in range(_DASK_BLOCK_COUNT)
        ]
        example = build_block(self.key, 0)
        arrays = [dask.array.from_delayed(x, example.shape, example.dtype) for x in blocks]
        array = dask.array.concatenate(arrays)
        if self.is_shuffle:
            frame = dask.dataframe.from_dask_array(array[:, :2], ["key", "value"])
            frame = frame.assign(key=frame.key % 64).shuffle("key")
            array = frame.map_partitions(sum_by_key, meta=(None, "int64"))
        else:
            array = array.rechunk((-1, 8)).map_overlap(np.roll, (0, 1), "periodic", shift=1, axis=1)
            array = array.rechunk((2500, -1))
        return [dask.delayed(encode_digest)(array)]

    def compute_output_tokens(self, has_failed=False):
        array = np.concatenate([build_block(self.key, x) for x in range(_DASK_BLOCK_COUNT)])
        if not self.is_shuffle:
            return [_compute_digest(np.roll(array, 1, 1))]
        frame = pd.DataFrame(array[:, :2], columns=["key", "value"])
        return [_compute_digest(sum_by_key(frame.assign(key=frame.key % 64)))]

    def build_record(self):
        durations_s = [_DASK_BLOCK_DURATION_S] * _DASK_BLOCK_COUNT
        return super().build_record() | {"durations_s": durations_s, "is_dask": True}


def build_block(key, index):
    return np.random.default_rng([int(key, 16), index]).integers(10**9, size=(2000, 48))


def load_block(directory, key, index):
    append_record(directory, "executions", key, {"type": "execution", "number": index})
    time.sleep(_DASK_BLOCK_DURATION_S)
    return build_block(key, index)


def sum_by_key(frame):
    return frame.groupby("key")["value"].sum()


def encode_digest(value):
    return encode_value(_compute_digest(value), (), 100_000)


def _compute_digest(value):
    array = value.sort_index().to_numpy() if isinstance(value, pd.Series) else value
    return hashlib.blake2b(array.tobytes(), digest_size=8).hexdigest()
