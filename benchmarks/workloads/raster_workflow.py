"""A run whose tasks are those of `raster_functions`."""

import importlib
import random
from dataclasses import dataclass
from types import ModuleType
from typing import Any

from benchmarks.workloads import raster_pixels
from benchmarks.workloads.functions import STEP_NAMES
from benchmarks.workloads.shapes import compute_depths, list_sinks
from benchmarks.workloads.workflow import Graph, Workflow, generate_keys

# Imported on use, so that the other mixes need neither xarray nor rasterio.
MODULE_NAME = "benchmarks.workloads.raster_functions"
TILE_TYPE_WEIGHTS = {
    "array": 20,
    "masked_array": 10,
    "tuple": 25,
    "dataclass": 20,
    "data_array": 25,
}
SHUFFLED_RUN_FRACTION = 0.5


@dataclass(frozen=True)
class RasterWorkflow(Workflow):
    tile_type: str = "array"
    reference_probe_s: float | None = None  # See `task_time.scale_duration`.

    def build_graph(self, module: ModuleType | None = None) -> Graph:
        module = module or importlib.import_module(MODULE_NAME)
        keys = generate_keys(len(self.shape))
        return {
            keys[index]: (
                getattr(module, f"{STEP_NAMES[depth]}_{self.tile_type}"),
                self.durations_s[index],
                self.reference_probe_s,
                self.sizes[index],
                self.seed + index,
                *map(keys.__getitem__, self.shape[index]),
            )
            for index, depth in enumerate(compute_depths(self.shape))
        }

    def compute_checksum(self, outputs: list[Any]) -> int | None:
        return importlib.import_module(MODULE_NAME).compute_checksum(self.tile_type, outputs)

    def compute_expected_checksum(self) -> int:
        is_masked = self.tile_type == "masked_array"
        has_origin = self.tile_type not in ("array", "masked_array")
        digests: list[bytes] = []
        for index, (inputs, size) in enumerate(zip(self.shape, self.sizes, strict=True)):
            word = raster_pixels.combine_digests(
                map(digests.__getitem__, inputs), self.seed + index
            )
            digests.append(raster_pixels.compute_expected_digest(word, size, is_masked, has_origin))
        return raster_pixels.combine_digests(map(digests.__getitem__, list_sinks(self.shape)), 0)


def convert_workflow(workflow: Workflow, reference_probe_s: float | None) -> RasterWorkflow:
    """Give `workflow` a random tile type and, for some seeds, a random task order."""
    generator = random.Random(f"rasters-{workflow.seed}")
    [tile_type] = generator.choices(*zip(*TILE_TYPE_WEIGHTS.items(), strict=True))
    if generator.random() < SHUFFLED_RUN_FRACTION:
        workflow = shuffle_tasks(workflow, generator)
    return RasterWorkflow(
        **vars(workflow), tile_type=tile_type, reference_probe_s=reference_probe_s
    )


def shuffle_tasks(workflow: Workflow, generator: random.Random) -> Workflow:
    """Return the same graph with each depth's tasks, and each task's inputs, in random order."""
    depths = compute_depths(workflow.shape)
    order = sorted(range(len(depths)), key=lambda index: (depths[index], generator.random()))
    new_indices = {index: new_index for new_index, index in enumerate(order)}
    rows = [[new_indices[input_index] for input_index in workflow.shape[index]] for index in order]
    return Workflow(
        [generator.sample(row, len(row)) for row in rows],
        [workflow.durations_s[index] for index in order],
        [workflow.sizes[index] for index in order],
        workflow.seed,
        workflow.has_steps,
    )
