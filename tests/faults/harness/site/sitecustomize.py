"""Applies $FAULT_PATCHES in a launcher process, whose nodes inherit them. See patches.py."""

import os
import pkgutil
import sys

if "caravel.cluster.launcher_process" in sys.orig_argv:
    for patch_name in os.environ["FAULT_PATCHES"].split():
        try:
            pkgutil.resolve_name(patch_name)().start()
        except Exception as error:  # `site` would print it and start the nodes unpatched.
            print(f"cannot apply {patch_name=}: {error!r}", file=sys.stderr, flush=True)
            os._exit(1)
