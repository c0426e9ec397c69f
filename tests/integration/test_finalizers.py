"""The finalizer of one copy of an object leaves the files of its other copies."""

import gc
import os
import pathlib
import shutil
import tempfile

import pytest

import caravel

TIMEOUT_S = 120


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


@pytest.mark.parametrize("cls", [Workspace, CyclicWorkspace, WorkspaceWithState])
def test_copy_of_an_argument_or_closure_deletes_nothing(run_graph, tmp_path, cls):
    workspace = cls(tmp_path)
    node = caravel.task(lambda: os.path.isdir(workspace.name)).bind()
    assert run_graph(check_workspace.bind(workspace, check_workspace.bind(workspace, node)))
    run_graph(caravel.task(lambda item: item).bind(workspace))
    gc.collect()
    assert os.path.isdir(path := workspace.name)
    workspace.__del__()
    assert not os.path.exists(path)


@pytest.mark.parametrize("is_temporary_directory", [False, True])
def test_returned_object_keeps_its_files(run_graph, tmp_path, is_temporary_directory):
    @caravel.task(retries=0)
    def create_workspace():
        if is_temporary_directory:
            return tempfile.TemporaryDirectory(dir=tmp_path)
        return Workspace(tmp_path)

    node = create_workspace.bind()
    assert run_graph(check_workspace.bind(node, check_workspace.bind(node)))


def test_finalizers_still_write_and_remove_their_own_files(run_graph, tmp_path):
    @caravel.task(retries=0)
    def add_row(log):
        Workspace(tmp_path), tempfile.TemporaryDirectory(dir=tmp_path).cleanup()
        log.add_row("row")

    run_graph(add_row.bind(BufferedLog(tmp_path)))
    assert [(path.name, path.read_text()) for path in tmp_path.iterdir()] == [("rows", "row")]


class SlottedWorkspace:
    __slots__ = ("name",)
    __init__, __del__ = Workspace.__init__, Workspace.__del__


class LoggingWorkspace(Workspace):
    def __del__(self):
        pathlib.Path(f"{self.name}.log").write_text("removed")
        shutil.rmtree(self.name, ignore_errors=True)


@pytest.mark.xfail(strict=True, reason="N208: these finalizers are not guarded")
@pytest.mark.parametrize("cls", [SlottedWorkspace, LoggingWorkspace])
def test_copy_that_writes_or_has_slots_deletes_nothing(tmp_path, cls):
    workspace = cls(tmp_path)
    assert caravel.run_sequential(check_workspace.bind(workspace, check_workspace.bind(workspace)))
