# requires: root
# requires: root
"""Under Landlock, root's nodes no longer start without CAP_SETPCAP.

The process has Docker's default capabilities, as with `--cap-drop SETPCAP`. --control keeps it.
"""

import ctypes
import os

from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

import caravel

PR_CAPBSET_DROP = 24
CAP_SETPCAP = 8
DOCKER_CAPABILITIES = {0, 1, 3, 4, 5, 6, 7, 8, 10, 13, 18, 27, 29, 31}


def main():
    kept_capabilities = DOCKER_CAPABILITIES - (set() if IS_CONTROL else {CAP_SETPCAP})
    for capability in set(range(64)) - kept_capabilities:
        ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, ctypes.c_ulong(capability))
    os.environ["CARAVEL_TASK_ISOLATION"] = "required"
    try:
        with start_multi_user_cluster(workers=1) as (cluster, _), cluster.connect() as client:
            got = client.submit(caravel.task(abs).bind(-1)).result(60)
    except caravel.CaravelError as error:
        got = f"{type(error).__name__}: {error}"
    exit_with_verdict("abs(-1) gives 1", got, got == 1)


if __name__ == "__main__":
    main()
