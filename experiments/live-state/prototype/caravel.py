"""Stands in for Caravel: `bind` makes the call at once, in a new process, by `$MECHANISM`.

by_value: pickle local modules by value, and import only those that do not pickle.
source_then_values: import every local module, and then assign each global that pickles.
"""

import contextlib
import functools
import importlib
import os
import pickle
import subprocess
import sys
import types

import cloudpickle

CaravelError = subprocess.CalledProcessError


def list_local_modules():
    return [
        module
        for name, module in list(sys.modules.items())
        if (path := str(getattr(module, "__file__", ""))).startswith(os.getcwd())
        and "site-packages" not in path
        and "main__" not in name
    ]


def serialize_by_value(call):
    modules = {}
    for module in list_local_modules():
        cloudpickle.register_pickle_by_value(module)
        try:
            cloudpickle.dumps(module)
            modules[module.__name__] = module
        except Exception:
            cloudpickle.unregister_pickle_by_value(module)
    return [], cloudpickle.dumps((modules, {}, call))


def serialize_source_then_values(call):
    values = {}
    for module in list_local_modules():
        for name, value in vars(module).items():
            with contextlib.suppress(Exception):
                if not name.startswith("__") and cloudpickle.dumps(value):
                    values[module.__name__, name] = value
    names = [module.__name__ for module in list_local_modules()]
    return names, cloudpickle.dumps(({}, values, call))


def call_in_process(function, /, *args, **kwargs):
    request = globals()[f"serialize_{os.environ['MECHANISM']}"]((function, args, kwargs))
    command = [sys.executable, "-c", "import caravel; caravel.serve_call()"]
    return pickle.loads(subprocess.check_output(command, input=pickle.dumps(request), timeout=20))


def serve_call():
    names, data = pickle.load(sys.stdin.buffer)
    for name in names:
        importlib.import_module(name)
    modules, values, (function, args, kwargs) = pickle.loads(data)
    sys.modules.update(modules)
    for (module_name, name), value in values.items():
        setattr(sys.modules[module_name], name, value)
    sys.stdout.buffer.write(cloudpickle.dumps(function(*args, **kwargs)))


class Task:
    def __init__(self, function, **options):
        self.function = function

    def __call__(self, *args, **kwargs):
        return self.function(*args, **kwargs)

    @property
    def bind(self):
        return functools.partial(call_in_process, self.function)


task = Task


def run_sequential(outputs):
    return outputs


def connect():
    def submit_outputs(outputs):
        return types.SimpleNamespace(result=lambda timeout: outputs)

    return types.SimpleNamespace(submit=submit_outputs)
