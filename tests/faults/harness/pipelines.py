"""The graphs of the pipeline load: a body of intermediates, then a layer of large results."""

import dataclasses
import functools
import operator
import secrets

import caravel
from tests.faults.harness import pipeline_tasks
from tests.faults.harness.graphs import (
    build_fan_in,
    build_fork_join,
    build_reduction,
    build_stencil,
    choose_weighted,
)
from tests.faults.harness.pipeline_tasks import compute_item_token
from tests.faults.harness.values import compute_token, encode_value

_FORM_WEIGHTS = {
    "bytes": 1,
    "array": 2,
    "view": 1,
    "masked": 3,
    "array with session": 4,
    "masked with session": 3,
    "bytes with session": 1,
    "raster": 1,
}
_SHAPE_WEIGHTS = {"reduction": 3, "join": 2, "broadcast": 3, "stencil": 2, "long stencil": 1}
_RESULT_COUNT = 6
_RESULT_SIZE = 300_000
MIN_SPREAD_SCALE = 18  # A result then has 32 MB.
_BROADCAST_SIZE = 6_000_000


@dataclasses.dataclass(frozen=True)
class Step:
    inputs: list[int]
    size: int
    form: str
    duration_s: float = 0.0
    version: int = 0  # An edit of the program increments it.
    is_checkpoint: bool = False  # Its bytes differ in each execution.
    is_gate: bool = False  # It fails until its file exists.
    is_returned: bool = False
    reads_other_run: bool = False
    item_count: int = 0  # If set, its output is a dict, of which each reader takes one item.
    allowed_failure: str | None = None  # "exception" or "crash", until the gate's file exists.
    literal: tuple[str, int] | None = None  # The token and the size of a further argument.
    pool: str | None = None
    uses_gpu: bool = False
    imports_package: bool = False


@dataclasses.dataclass(frozen=True)
class ImportedOutput:
    run_id: str
    index: int
    token: str


@dataclasses.dataclass(frozen=True)
class Pipeline:
    """A task's number is its index in `steps`. `key` is the record key of the first run."""

    steps: list[Step | ImportedOutput]
    outputs: list[int]
    key: str = dataclasses.field(default_factory=lambda: secrets.token_hex(6))

    def build_nodes(self, client, directory):
        nodes = []
        for number, step in enumerate(self.steps):
            if isinstance(step, ImportedOutput):
                nodes.append(client.get_run(step.run_id).get_output(step.index))
                continue
            function = "return_step" if step.is_returned else "compute_step"
            options = {"name": f"{function} {step.form}", "checkpoint": step.is_checkpoint}
            options |= {"pool": step.pool, "allow_failure": bool(step.allowed_failure)}
            options |= {"resources": {"gpu": 1}} if step.uses_gpu else {}
            task = caravel.task(getattr(pipeline_tasks, function), retries=0, **options)
            inputs = self._select_inputs(number, nodes, operator.getitem)
            inputs += [_build_literal(*step.literal)] if step.literal else []
            nodes.append(task.bind(str(directory), self.key, number, vars(step), inputs))
        return [nodes[number] for number in self.outputs]

    def compute_output_tokens(self, has_failed=False):
        """With `has_failed`, return those of a run in which the allowed failure has occurred."""
        tokens = []
        for number, step in enumerate(self.steps):
            if isinstance(step, ImportedOutput):
                tokens.append(step.token)
            elif has_failed and step.allowed_failure:
                tokens.append(pipeline_tasks.FAILURE_TOKEN)
            else:
                input_tokens = self._select_inputs(number, tokens, compute_item_token)
                input_tokens += [step.literal[0]] if step.literal else []
                tokens.append(compute_token(self.key, number, input_tokens, step.version))
        return [tokens[number] for number in self.outputs]

    def _select_inputs(self, number, values, select_item):
        return [
            select_item(values[index], number % item_count)
            if (item_count := getattr(self.steps[index], "item_count", 0))
            else values[index]
            for index in self.steps[number].inputs
        ]

    def list_requirements(self):
        is_needed = any(getattr(step, "imports_package", False) for step in self.steps)
        return [pipeline_tasks.PACKAGE_NAME] if is_needed else None

    def build_record(self):
        steps = [step for step in self.steps if isinstance(step, Step)]
        return {
            "kind": "pipeline",
            "tokens": self.compute_output_tokens(),
            "tokens_after_failure": self.compute_output_tokens(has_failed=True),
            "imported_indices": [
                index
                for index, number in enumerate(self.outputs)
                if isinstance(self.steps[number], ImportedOutput)
            ],
            "durations_s": [step.duration_s for step in steps],
        }

    def has_imports(self):
        return any(isinstance(step, ImportedOutput) for step in self.steps)

    def edit_outputs(self, generator):
        """Return the program with another version of a third of its outputs."""
        steps = self.steps.copy()
        for number in generator.sample(self.outputs, len(self.outputs) // 3):
            steps[number] = dataclasses.replace(steps[number], version=steps[number].version + 1)
        return dataclasses.replace(self, steps=steps)


@functools.cache
def _build_literal(token, size):
    return encode_value(token, (), size)


def generate_pipeline(generator, scale):
    shape_name = choose_weighted(generator, _SHAPE_WEIGHTS)
    shape, duration_s = {
        "reduction": (build_reduction(generator.randint(4, 12)), 0.02),
        "join": (build_fan_in(24), 0.1),
        "broadcast": (build_fork_join(10), 0.1),
        "stencil": (build_stencil(3, 5), 0.1),
        "long stencil": (build_stencil(2, 16), 0.4),  # Its lineage is long enough for copies.
    }[shape_name]
    forms = [choose_weighted(generator, _FORM_WEIGHTS) for _ in range(2)]
    steps = [
        Step(
            inputs,
            generator.choice([6_000, 150_000, 150_000, 600_000]),
            generator.choice(forms),
            duration_s,
            is_checkpoint=generator.random() < 0.05,
            is_returned=generator.random() < 0.1,
        )
        for inputs in shape
    ]
    if shape_name == "broadcast":
        steps[0] = Step([], _BROADCAST_SIZE, forms[0])
    return add_results(steps, generator, scale)


def generate_importing_pipeline(imports, generator, scale):
    """Its result has half of `imports` unchanged, and outputs that derive from the others."""
    steps = list(imports)
    read_numbers, kept_numbers = range(0, len(steps), 2), range(1, len(steps), 2)
    form = choose_weighted(generator, _FORM_WEIGHTS)
    steps += [Step([number], 150_000, form, 0.1, reads_other_run=True) for number in read_numbers]
    pipeline = add_results(steps, generator, scale, first_number=len(imports))
    return dataclasses.replace(pipeline, outputs=[*pipeline.outputs, *kept_numbers])


def add_results(steps, generator, scale, first_number=0):
    """A gate follows the first half of the results, so that a retry has some to keep.

    Each result also reads an early intermediate, which must therefore outlive its first reader.
    """
    body = range(first_number, len(steps))
    read_numbers = {number for step in steps[first_number:] for number in step.inputs}
    shared_inputs, outputs = [number for number in body if number not in read_numbers], []
    for index in range(_RESULT_COUNT):
        if index == _RESULT_COUNT // 2:
            is_gate = generator.random() < 0.35
            steps.append(Step(outputs.copy(), 700, "bytes", 0.3, is_gate=is_gate))
            shared_inputs = [*shared_inputs, len(steps) - 1]
        outputs.append(len(steps))
        form = generator.choice(["bytes", "array", "array with session"])
        inputs = [generator.choice(body), *shared_inputs]
        is_returned = generator.random() < 0.1
        steps.append(Step(inputs, int(_RESULT_SIZE * scale), form, is_returned=is_returned))
    return Pipeline(steps, outputs)
