"""An argument with `MappingProxyType(os.environ)` stores every variable on the replicas' disks.

The proxy is a reference, and the program copies nothing and never names the password. The control
passes `os.environ` itself.
"""

import dataclasses
import os
import pathlib
import secrets
import subprocess
import sys
import types

from _support import IS_CONTROL, exit_with_verdict, run_task, start_value_client


@dataclasses.dataclass(frozen=True)
class Settings:
    variables: object


def get_band(settings):
    return settings.variables["BAND"]


if "--child" not in sys.argv:  # The client must inherit the variables.
    variables = {"BAND": "red", "DATABASE_PASSWORD": (password := secrets.token_hex(12))}
    command = [sys.executable, *sys.argv, "--child"]
    result = subprocess.run(command, env=os.environ | variables, input=password, text=True)
    sys.exit(result.returncode)

with start_value_client() as client:
    settings = Settings(os.environ if IS_CONTROL else types.MappingProxyType(os.environ))
    band = run_task(client, get_band, settings)
    command = ["grep", "-rlsF", "-f", "-", pathlib.Path.cwd().parent / "cluster"]
    paths = subprocess.run(command, input=sys.stdin.read(), capture_output=True, text=True).stdout
got = {"band": band, "files with the password": len(paths.splitlines())}
exit_with_verdict({"band": "red", "files with the password": 0}, got)
