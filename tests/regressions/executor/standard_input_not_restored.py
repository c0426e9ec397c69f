"""VAL4: the standard streams must be restored after each task.

One task assigns `sys.stdin` to answer a prompt, and makes standard output non-blocking, as
`loop.connect_write_pipe` does. A task of a later run reads the rest of that input, and its
standard output is still non-blocking.

With --control, the first task changes neither stream.
"""

import io
import os
import sys

from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel


@caravel.task
def change_streams():
    if not IS_CONTROL:
        sys.stdin = io.StringIO("yes\ninput of the first run\n")
        input()
        os.set_blocking(1, False)


@caravel.task
def describe_streams():
    return {"stdin": sys.stdin.read(), "is_stdout_blocking": os.get_blocking(1)}


def main():
    with start_cluster() as cluster, cluster.connect() as client:
        client.submit(change_streams.bind()).result(timeout=60)
        streams = client.submit(describe_streams.bind()).result(timeout=60)
    exit_with_verdict({"stdin": "", "is_stdout_blocking": True}, streams)


if __name__ == "__main__":
    main()
