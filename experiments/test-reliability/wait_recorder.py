"""Records the elapsed time and the limit of each wait that a test or a script calls directly.

Copy this file to `site-packages`, add a `.pth` file with `import wait_recorder`, and set
`WAIT_LOG` to the output path. It is also a pytest plugin that records each test's duration.
"""

import json
import os
import sys
import time

LOG_PATH = os.environ.get("WAIT_LOG")
MIN_RATIO = 0.05
_get_time = time.monotonic


def write_record(**record):
    try:
        descriptor = os.open(LOG_PATH, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(descriptor, (json.dumps(record) + "\n").encode())
        os.close(descriptor)
    except OSError:
        pass


def record_wait(name, frame, start_time, limit_s, outcome):
    elapsed_s = _get_time() - start_time
    if elapsed_s / MIN_RATIO < limit_s:
        return
    sites = []
    while frame and len(sites) < 3:
        path = frame.f_code.co_filename
        if "/tests/" in path or "/program/" in path:
            sites.append(f"{os.path.basename(path)}:{frame.f_lineno}")
        frame = frame.f_back
    test = os.environ.get("PYTEST_CURRENT_TEST", "")
    write_record(
        name=name, sites=sites, elapsed_s=elapsed_s, limit_s=limit_s, outcome=outcome, test=test
    )


def wrap_function(owner, name, fixed_limit_s=None):
    import functools
    import inspect

    function = vars(owner)[name]
    signature = inspect.signature(function)
    label = f"{owner.__name__}.{name}"

    def get_limit(frame, arguments, options):
        path = frame.f_code.co_filename
        if fixed_limit_s is None and "/tests/" not in path and "/program/" not in path:
            return None
        try:
            bound = signature.bind(*arguments, **options)
        except TypeError:
            return None
        bound.apply_defaults()
        limit_s = fixed_limit_s or bound.arguments.get("timeout", bound.arguments.get("timeout_s"))
        return limit_s if isinstance(limit_s, (int, float)) and limit_s > 0 else None

    @functools.wraps(function)
    def call(*arguments, **options):
        frame = sys._getframe(1)
        limit_s = get_limit(frame, arguments, options)
        start_time, outcome = _get_time(), "raised"
        try:
            value = function(*arguments, **options)
            outcome = "false" if value is False else "returned"
            return value
        finally:
            if limit_s:
                record_wait(label, frame, start_time, limit_s, outcome)
            del frame

    @functools.wraps(function)
    async def call_async(*arguments, **options):
        frame = sys._getframe(1)
        limit_s = get_limit(frame, arguments, options)
        start_time, outcome = _get_time(), "raised"
        try:
            value = await function(*arguments, **options)
            outcome = "returned"
            return value
        finally:
            if limit_s:
                record_wait(label, frame, start_time, limit_s, outcome)
            del frame

    setattr(owner, name, call_async if inspect.iscoroutinefunction(function) else call)


def wrap_members(owner):
    import inspect

    for name, member in list(vars(owner).items()):
        if inspect.isclass(member) and member.__module__ == owner.__name__:
            wrap_members(member)
        elif (
            inspect.isfunction(member)
            and not name.startswith("_")
            and not hasattr(member, "__wrapped__")
            and not inspect.isgeneratorfunction(member)
            and not inspect.isasyncgenfunction(member)
            and {"timeout", "timeout_s"} & set(inspect.signature(member).parameters)
        ):
            wrap_function(owner, name)


def wrap_asyncio_timeout(module):
    enter, leave = module.Timeout.__aenter__, module.Timeout.__aexit__

    async def enter_timeout(self):
        frame = sys._getframe(1)
        value = await enter(self)
        if "/tests/" in frame.f_code.co_filename and self.when():
            self.wait_start = _get_time(), self.when() - self._task.get_loop().time()
        return value

    async def leave_timeout(self, *arguments):
        if start := getattr(self, "wait_start", None):
            outcome = "raised" if self.expired() else "returned"
            record_wait("asyncio.timeout", sys._getframe(1), *start, outcome)
        return await leave(self, *arguments)

    module.Timeout.__aenter__, module.Timeout.__aexit__ = enter_timeout, leave_timeout


PATCHES = {
    "caravel.client.client": wrap_members,
    "caravel.client.run": wrap_members,
    "caravel.client.async_client": wrap_members,
    "caravel.client.async_run": wrap_members,
    "caravel.cluster.local": lambda m: wrap_function(
        m.LocalCluster, "__init__", m._START_TIMEOUT_S
    ),
    "subprocess": wrap_members,
    "asyncio.tasks": lambda m: wrap_function(m, "wait_for"),
    "asyncio.timeouts": wrap_asyncio_timeout,
    "concurrent.futures._base": lambda m: wrap_function(m.Future, "result"),
    "threading": lambda m: (wrap_function(m.Thread, "join"), wrap_function(m.Event, "wait")),
}


class PatchingFinder:
    def find_spec(self, name, path, target=None):
        if name not in PATCHES:
            return None
        import importlib.machinery

        spec = importlib.machinery.PathFinder.find_spec(name, path)
        execute = spec.loader.exec_module

        def exec_module(module):
            execute(module)
            del spec.loader.exec_module
            PATCHES[name](module)

        spec.loader.exec_module = exec_module
        return spec


def pytest_runtest_logreport(report):
    if "PYTEST_XDIST_WORKER" not in os.environ and (report.duration > 1 or report.failed):
        text = report.longreprtext[-5000:] if report.failed else ""
        write_record(
            name="test",
            test=report.nodeid,
            elapsed_s=report.duration,
            outcome=report.outcome,
            when=report.when,
            text=text,
            time=time.time(),
        )


if LOG_PATH and not any(a.startswith("caravel") or a.endswith("/caravel") for a in sys.orig_argv):
    sys.meta_path.insert(0, PatchingFinder())


class Wait:
    def __init__(self, limit_s):
        self.limit_s, self.start_time = limit_s, _get_time()

    def __enter__(self):
        pass

    def __exit__(self, error_type, *_):
        if LOG_PATH:
            outcome = "raised" if error_type else "returned"
            record_wait("wait_until", sys._getframe(2), self.start_time, self.limit_s, outcome)
