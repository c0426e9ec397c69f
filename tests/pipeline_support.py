"""Builders of pipeline definitions for tests."""

from caravel.protocol.pipeline_messages import PipelineDefinition, PipelineSignature
from caravel.protocol.resources import DEFAULT_POOL
from caravel.protocol.versions import PYTHON_VERSION
from caravel.store.commands import AddRun
from caravel.store.runs.record import RunHeader
from tests.run_driver import build_plan


def build_definition(name="maps", registration_id=b"first", **fields):
    defaults = {
        "user": "ada",
        "signature": PipelineSignature(("scheduled_time",), ("scheduled_time",), False),
        "schedule": "* * * * *",
        "time_zone": "UTC",
        "plan": build_plan([[]]),
        "python_version": PYTHON_VERSION,
        "package_versions": "",
        "requirements": (),
        "client_id": b"",
        "priority": 0,
        "finish_branches": False,
        "pool": DEFAULT_POOL,
        "is_shared": False,
    }
    return PipelineDefinition(name, registration_id, **defaults | fields)


def build_run_operation(request, source):
    """Return what `RunSubmissions.submit_run` logs, without its checks of the workers."""
    header = RunHeader(request.run_id, request.name, request.user, 0, pipeline=source.origin)
    return AddRun(header, request.plan, 0, [], None, schedule_step=source.schedule_step)
