"""Applies $VARIANT in a launcher process, whose nodes inherit the patches."""

import os
import sys

if "caravel.cluster.launcher_process" in sys.orig_argv:
    try:
        from variants import apply_variant

        apply_variant(os.environ["VARIANT"])
    except Exception as error:
        # `site` would only print the error, and the default would be measured under another name.
        sys.exit(f"cannot apply the variant: {error!r}")
