"""In a run of 0.5.0, the finalizer of one copy of an object leaves the files of the others."""

import dataclasses
import gc
import os
import pathlib
import shutil
import tempfile
import weakref

import pytest

import caravel
from caravel.serialization.finalization.copy_policy import copy_policy

TIMEOUT_S = 120


@pytest.fixture(autouse=True)
def submit_as_earlier_release(monkeypatch):
    monkeypatch.setattr(copy_policy, "is_refusing", False)


@pytest.fixture(params=["cluster", "sequential"])
def run_graph(request, client):
    if request.param == "sequential":
        return caravel.run_sequential
    return lambda node: client.submit(node).result(TIMEOUT_S)


class Workspace:
    def __init__(self, parent_directory):
        self.name = tempfile.mkdtemp(dir=parent_directory)

    def __del__(self):
        shutil.rmtree(self.name, ignore_errors=True)


class CyclicWorkspace(Workspace):
    def __init__(self, parent_directory):
        super().__init__(parent_directory)
        self.owner = self


class WorkspaceWithState(Workspace):
    def __getstate__(self):
        return {"name": self.name}


class AliasedWorkspace(Workspace):
    def close(self):
        shutil.rmtree(self.name, ignore_errors=True)

    __del__ = close


class CyclicAliasedWorkspace(CyclicWorkspace, AliasedWorkspace):
    pass


class WorkspaceWithDefault(Workspace):
    def __del__(self, delete_tree=shutil.rmtree):
        from os.path import isdir

        def delete_directory(path):
            delete_tree(path, ignore_errors=True)

        if isdir(os.path.join(*[self.name])):
            delete_directory(self.name)


class SlottedWorkspace:
    __slots__ = ("name",)
    __init__, __del__ = Workspace.__init__, Workspace.__del__


@dataclasses.dataclass(frozen=True, slots=True)
class FrozenWorkspace:
    paths: list[pathlib.Path]
    name = property(lambda self: self.paths[0])
    __del__ = Workspace.__del__


class TupleWorkspace(tuple):
    __slots__ = ()
    name = property(lambda self: self[0])
    __del__ = Workspace.__del__


def create_frozen_workspace(parent_directory):
    return FrozenWorkspace([pathlib.Path(tempfile.mkdtemp(dir=parent_directory))])


def create_tuple_workspace(parent_directory):
    return TupleWorkspace([tempfile.mkdtemp(dir=parent_directory) + "/"])


SLOTTED_FACTORIES = [SlottedWorkspace, create_frozen_workspace, create_tuple_workspace]


class BufferedLog:
    """A copy creates a temporary directory of its own, and writes its rows out at its end."""

    def __init__(self, directory):
        self.directory, self.rows, self.scratch_directory = directory, [], None

    def add_row(self, row):
        self.rows.append(row)
        self.scratch_directory = tempfile.mkdtemp(dir=self.directory)
        pathlib.Path(self.scratch_directory, "part").touch()

    def __del__(self):
        if self.rows:
            shutil.rmtree(self.scratch_directory)
            (self.directory / "rows").write_text("".join(self.rows))


@caravel.task(retries=0)
def check_workspace(workspace, _previous=None):
    gc.collect()
    return os.path.isdir(workspace.name)


@pytest.mark.parametrize(
    "cls",
    [
        Workspace,
        CyclicWorkspace,
        WorkspaceWithState,
        AliasedWorkspace,
        CyclicAliasedWorkspace,
        WorkspaceWithDefault,
        *SLOTTED_FACTORIES,
    ],
)
def test_copy_of_an_argument_or_closure_deletes_nothing(run_graph, tmp_path, cls):
    workspace = cls(tmp_path)
    node = caravel.task(lambda: os.path.isdir(workspace.name)).bind()
    assert run_graph(check_workspace.bind(workspace, check_workspace.bind(workspace, node)))
    run_graph(caravel.task(lambda item: item).bind(workspace))
    gc.collect()
    assert os.path.isdir(path := workspace.name)
    workspace.__del__()
    assert not os.path.exists(path)


@pytest.mark.parametrize("factory", [Workspace, AliasedWorkspace, None, *SLOTTED_FACTORIES])
def test_returned_object_keeps_its_files(run_graph, tmp_path, factory):
    @caravel.task(retries=0)
    def create_workspace():
        return factory(tmp_path) if factory else tempfile.TemporaryDirectory(dir=tmp_path)

    node = create_workspace.bind()
    assert run_graph(check_workspace.bind(node, check_workspace.bind(node)))


def test_finalizers_still_write_and_remove_their_own_files(run_graph, tmp_path):
    @caravel.task(retries=0)
    def add_row(log):
        Workspace(tmp_path), tempfile.TemporaryDirectory(dir=tmp_path).cleanup()
        log.add_row("row")

    run_graph(add_row.bind(BufferedLog(tmp_path)))
    assert [(path.name, path.read_text()) for path in tmp_path.iterdir()] == [("rows", "row")]


class LoggingWorkspace(Workspace):
    def __del__(self):
        pathlib.Path(f"{self.name}.log").write_text("removed")
        shutil.rmtree(self.name, ignore_errors=True)


@pytest.mark.xfail(strict=True, reason="N208: a finalizer that also writes is not guarded")
def test_copy_that_writes_deletes_nothing(tmp_path):
    workspace = LoggingWorkspace(tmp_path)
    assert caravel.run_sequential(check_workspace.bind(workspace, check_workspace.bind(workspace)))


@pytest.mark.parametrize("function", [AliasedWorkspace.close, lambda item: item.close()])
def test_explicit_call_of_an_aliased_finalizer_deletes(run_graph, tmp_path, function):
    workspace = AliasedWorkspace(tmp_path)
    run_graph(caravel.task(function).bind(workspace))
    assert not os.path.exists(workspace.name)


@pytest.mark.xfail(strict=True, reason="N602: a call in the user's code drops the copy")
def test_dropped_copy_with_an_aliased_finalizer_deletes_nothing(tmp_path):
    workspace = AliasedWorkspace(tmp_path)
    caravel.run_sequential(caravel.task(lambda items: items.clear()).bind([workspace]))
    assert os.path.isdir(workspace.name)


WRITERS = [shutil.copyfile]


def publish_by_default(path, _writers, write=shutil.copyfile):
    write(path, f"{path}.final")
    os.remove(path)


def publish_by_argument(path, writers):
    for write in writers:
        write(path, f"{path}.final")
    os.remove(path)


def publish_by_item(path, writers):
    writers[0](path, f"{path}.final")
    os.remove(path)


def publish_by_global_item(path, _writers):
    WRITERS[0](path, f"{path}.final")
    os.remove(path)


class Report:
    pass


@pytest.mark.parametrize(
    "publish", [publish_by_default, publish_by_argument, publish_by_item, publish_by_global_item]
)
def test_finalizer_with_an_indirect_writer_runs(tmp_path, publish):
    @caravel.task
    def create_report():
        (tmp_path / "report").write_text("data")
        weakref.finalize(report := Report(), publish, tmp_path / "report", WRITERS)
        return report

    caravel.run_sequential(create_report.bind())
    gc.collect()
    assert (tmp_path / "report.final").read_text() == "data"


class Spool:
    def __init__(self, path):
        self.path = path

    def __del__(self):
        if self.path.exists():
            with open(f"{self.path}.archive", "a") as file:
                file.write(self.path.read_text())
            self.path.unlink()


def test_finalizer_that_moves_rows_archives_them_once(run_graph, tmp_path):
    spool = Spool(tmp_path / "rows")
    run_graph(caravel.task(lambda item: item.path.write_text("row")).bind(spool))
    spool.__del__()
    assert (tmp_path / "rows.archive").read_text() == "row"


class SlottedLock:
    __slots__ = ("path",)

    def __init__(self, directory):
        self.path = os.path.join(directory, "lock")

    def __del__(self):
        pathlib.Path(self.path).unlink(missing_ok=True)


def test_new_object_with_the_address_and_path_of_a_copy_deletes_its_file(tmp_path):
    copy_ids = set(map(id, caravel.run_sequential(create_locks.bind(tmp_path))))
    gc.collect()
    locks = []
    while id(lock := SlottedLock(tmp_path)) not in copy_ids:  # Earlier tests leave free blocks too.
        locks.append(lock)
        assert len(locks) < 2_000_000
    (tmp_path / "lock").touch()
    lock.__del__()
    assert not (tmp_path / "lock").exists()


@caravel.task
def create_locks(directory):
    return [SlottedLock(directory) for _ in range(1000)]
