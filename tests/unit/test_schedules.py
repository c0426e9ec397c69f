"""Cron expressions, the choice of due times, and the replicated state of pipelines."""

import datetime
import itertools
import zoneinfo

import pytest

from caravel.protocol.client_messages import UserInfo, build_wildcard_id
from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.pipeline_messages import DeletePipeline, PipelineSignature
from caravel.protocol.schedules import compute_first_time, compute_next_time
from caravel.serialization.arguments.decoder import load_arguments
from caravel.store.pipelines.arguments import encode_arguments, parse_arguments
from caravel.store.pipelines.commands import PutPipeline
from caravel.store.pipelines.schedule_queue import (
    ScheduleQueue,
    build_schedule_step,
    compute_majority_time,
)
from caravel.store.pipelines.table import PipelineSnapshot, PipelineTable
from caravel.store.runs.context import ApplyContext
from tests.pipeline_support import build_definition

START = 1_800_000_000  # A whole hour.


def parse_time(text):
    return int(datetime.datetime.fromisoformat(text).timestamp())


def list_local_times(schedule, time_zone, start_text, count):
    time, texts = parse_time(start_text), []
    for _ in range(count):
        time = compute_next_time(schedule, time_zone, time)
        local_time = datetime.datetime.fromtimestamp(time, zoneinfo.ZoneInfo(time_zone))
        texts.append(local_time.strftime("%d %H:%M%z"))
    return ", ".join(texts)


@pytest.mark.parametrize(
    ("schedule", "start", "expected"),
    [
        ("30 2 * * *", "2027-03-27T00:00Z", "27 02:30+0100, 28 03:00+0200, 29 02:30+0200"),
        ("0,30 2,3 * * *", "2027-03-28T00:00Z", "28 03:00+0200, 28 03:30+0200, 29 02:00+0200"),
        ("30 2 * * *", "2027-10-30T00:00Z", "30 02:30+0200, 31 02:30+0200, 01 02:30+0100"),
        ("30 2 * * *", "2027-10-31T02:10+01:00", "01 02:30+0100"),
        ("30 * * * *", "2027-10-31T00:00Z", "31 02:30+0200, 31 02:30+0100, 31 03:30+0100"),
        ("30 * * * *", "2027-03-28T00:00Z", "28 01:30+0100, 28 03:30+0200"),
        ("@DAILY", "2027-03-27T12:00Z", "28 00:00+0100, 29 00:00+0200"),
        ("0 0 1 * MON", "2027-03-28T12:00Z", "29 00:00+0200, 01 00:00+0200, 05 00:00+0200"),
    ],
)
def test_times_around_daylight_saving(schedule, start, expected):
    assert list_local_times(schedule, "Europe/Berlin", start, expected.count(",") + 1) == expected


@pytest.mark.parametrize("time_zone", ["America/Santiago", "America/Havana", "Australia/Lord_Howe"])
@pytest.mark.parametrize("schedule", ["0 0 * * *", "15 2 * * *", "45 23 * * *"])
def test_daily_schedule_runs_once_on_each_day(time_zone, schedule):
    """These zones change at midnight, or by half an hour."""
    times, zone = [START], zoneinfo.ZoneInfo(time_zone)
    for _ in range(366):
        times.append(compute_next_time(schedule, time_zone, times[-1]))
    days = [datetime.datetime.fromtimestamp(time, zone).toordinal() for time in times[1:]]
    assert days == list(range(days[0], days[0] + 366))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N870: cronsim steps by whole hours")
def test_wildcard_schedule_after_a_change_of_half_an_hour():
    first_time = list_local_times("*/10 3 * * *", "Australia/Lord_Howe", "2027-10-02T12:00Z", 1)
    assert first_time == "03 03:00+1100"


@pytest.mark.parametrize(
    "schedule",
    [
        "",
        "* * * *",
        "0 0 30 2 *",
        "* * */20 * 1L",
        "0 0 * * 1#1/2",
        "@reboot",
        "1," * 200 + "1 * * * *",
    ],
)
def test_invalid_schedule_is_refused(schedule):
    with pytest.raises(InvalidArgumentError, match="schedule="):
        compute_first_time(schedule, "UTC", START)


@pytest.mark.parametrize(
    "time_zone", ["", "Europe", "localtime", "../UTC", "+02:00", "zone.tab", "\0"]
)
def test_invalid_time_zone_is_refused(time_zone):
    with pytest.raises(InvalidArgumentError, match="IANA"):
        compute_first_time("@daily", time_zone, START)


@pytest.mark.parametrize(
    ("times", "replica_count", "expected"),
    [([9, 1, 5], 3, 5), ([9, 5], 3, 5), ([9], 3, None), ([9], 1, 9), ([9, 8, 5, 1], 5, 5)],
)
def test_majority_time(times, replica_count, expected):
    assert compute_majority_time(times, replica_count) == expected


@pytest.mark.parametrize(
    ("times", "expected"), [([1, 9], 8), ([9, 99], 9), ([1, 2], 2), ([1, 2, 9], 2), ([9], None)]
)
def test_client_clock_only_decides_between_known_clocks(times, expected):
    assert compute_majority_time(times, 3, client_time=8) == expected


@pytest.fixture
def table():
    return PipelineTable(ApplyContext(None), PipelineSnapshot())


def register_pipeline(table, next_run_at=START, credential_id="laptop", **fields):
    definition = build_definition(**fields)
    assert table.put_pipeline(PutPipeline(definition, credential_id, [], next_run_at)) is None
    return definition


def fire_due_times(table, now):
    """Return the times that get a run."""
    times = []
    while pipeline := table.find_due_pipeline("maps", now):
        step = build_schedule_step(pipeline, now)
        if table.advance_schedule(step) and not step.missed_times:
            times.append(step.due_at)
    return times


def test_short_delay_misses_no_time(table):
    register_pipeline(table, schedule="*/10 * * * * *")
    assert fire_due_times(table, START + 30) == [START, START + 10, START + 20, START + 30]


@pytest.mark.parametrize("missed_count", [0, 1, 64, 65, 1000])
def test_only_the_latest_time_runs_after_an_outage(table, missed_count):
    register_pipeline(table)
    latest_time = START + 60 * missed_count
    assert fire_due_times(table, latest_time + 59) == [latest_time]
    pipeline = table.pipelines["maps"]
    assert pipeline.missed_count == missed_count
    assert pipeline.missed_times == tuple(range(START, latest_time, 60))[-100:]


def test_step_applies_once_and_only_to_its_version(table):
    register_pipeline(table)
    step = build_schedule_step(table.pipelines["maps"], START)
    register_pipeline(table, START + 60, registration_id=b"second")
    assert not table.advance_schedule(step)
    step = build_schedule_step(table.pipelines["maps"], START)
    assert (step.due_at, table.advance_schedule(step)) == (START, True)
    assert not table.advance_schedule(step)


def test_delayed_requests_change_no_later_version(table):
    first = register_pipeline(table)
    deletion = DeletePipeline("maps", table.pipelines["maps"].pipeline_id)
    register_pipeline(table, registration_id=b"second")
    assert table.has_registration(first)
    table.delete_pipeline(deletion)
    assert not table.pipelines and not table.sizes_by_user.total()
    register_pipeline(table, registration_id=b"third")
    table.delete_pipeline(deletion)
    assert table.pipelines["maps"].version == 1


@pytest.mark.parametrize(
    ("revoked", "expected"),
    [
        (UserInfo("ada", "user", "laptop", True), ["laptop"]),
        (
            UserInfo("ada", "user", build_wildcard_id("ada"), True),
            ["laptop", "desktop", "delegated"],
        ),
        (UserInfo("admin", "admin", build_wildcard_id("admin"), True), []),
    ],
)
def test_revocation_stops_the_affected_pipelines(table, revoked, expected):
    for name, credential_id in ("laptop", "laptop"), ("desktop", "desktop"), ("delegated", ""):
        register_pipeline(table, name=name, credential_id=credential_id)
    register_pipeline(table, name="operator", credential_id="", user="admin")
    table.apply_revocation(revoked, {"desktop": UserInfo("ada", "user", "desktop", False)})
    assert [name for name, x in table.pipelines.items() if x.next_run_at is None] == expected


def test_idle_queue_reads_no_pipeline(table, monkeypatch):
    plan = build_definition().plan
    for index in range(10_000):
        register_pipeline(table, START + index, name=str(index), plan=plan)
    queue, names, find_due_pipeline = ScheduleQueue(table), [], table.find_due_pipeline
    monkeypatch.setattr(
        table,
        "find_due_pipeline",
        lambda name, now: names.append(name) or find_due_pipeline(name, now),
    )
    assert queue.take_due_pipeline(START - 1) is None
    queue.update_pipeline("0")
    taken = itertools.takewhile(bool, map(queue.take_due_pipeline, itertools.repeat(START + 1)))
    assert [pipeline.definition.name for pipeline in taken] == names == ["0", "1"]
    queue.release_pipeline("0", not_before=START + 1.5)
    assert queue.take_due_pipeline(START + 1) is None
    assert queue.take_due_pipeline(START + 1.5).definition.name == "0"


@pytest.mark.parametrize(
    ("required", "arguments", "is_scheduled", "expected"),
    [
        ((), {}, False, None),
        ((), {}, True, "2027-01-15T09:00:00+01:00"),
        (("scheduled_time",), {}, False, "2027-01-15T09:00:00+01:00"),
        ((), {"scheduled_time": "2027-07-01"}, False, "2027-07-01T00:00:00+02:00"),
    ],
)
def test_scheduled_time_argument(required, arguments, is_scheduled, expected):
    signature = PipelineSignature(("scheduled_time",), required, False)
    definition = build_definition(signature=signature, time_zone="Europe/Berlin")
    _, keywords = load_arguments(
        encode_arguments(definition, arguments, START, is_scheduled), [], []
    )
    assert (keywords["scheduled_time"].isoformat() if keywords else None) == expected


@pytest.mark.parametrize("text", ["[]", "{", '{"a": NaN}', '{"a":' + "[" * 500_000], ids=range(4))
def test_leader_refuses_invalid_json(text):
    with pytest.raises(InvalidArgumentError):
        parse_arguments("maps", text)
