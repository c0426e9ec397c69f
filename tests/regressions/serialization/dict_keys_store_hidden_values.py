# shared-cluster: 2
"""`credentials.keys()` in an output or an argument stores the dict's values with the run.

Each reader of the result gets them.
With `--control`, the task returns `list(credentials)`.
"""

import pathlib
import uuid

from _support import IS_CONTROL, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


@caravel.task
def list_accounts(path):
    credentials = {"archive": pathlib.Path(path).read_text()}
    return list(credentials) if IS_CONTROL else credentials.keys()


if __name__ == "__main__":
    import tempfile

    password = uuid.uuid4().hex
    with tempfile.NamedTemporaryFile("w") as file, start_value_cluster() as cluster:
        file.write(password)
        file.flush()
        with cluster.connect() as client:
            names = client.submit(list_accounts.bind(file.name)).result(TIMEOUT_S)
    is_revealed = password in getattr(names, "mapping", {}).values()
    exit_with_verdict({"is_password_in_result": False}, {"is_password_in_result": is_revealed})
