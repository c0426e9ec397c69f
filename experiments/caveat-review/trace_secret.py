"""Reports who can read the token of a global HTTP session, and which files keep it."""

import contextlib
import http.server
import os
import pickle
import secrets
import subprocess
import sys
import threading
import time

import requests

import caravel
from caravel.client.router import ShardRouter

TOKEN = secrets.token_hex(16)
SESSION = requests.Session()
SESSION.trust_env = False
SESSION.headers["Authorization"] = TOKEN
PADDING = TOKEN + "x" * int(sys.argv[1])  # Its size selects the log, the blob table or a file.


class Scene:
    def fetch_status(self, url):
        return SESSION.get(url).status_code


def fetch_scene(url, must_succeed):
    response = SESSION.get(url)
    print(SESSION, response, len(PADDING))
    if must_succeed:
        response.raise_for_status()
    return Scene()


def report_access(client, run_id, url):
    """Search both what each call returns and the store's replies to it."""
    replies, call = [], ShardRouter.call

    async def record_reply(*args, **kwargs):
        replies.append(await call(*args, **kwargs))
        return replies[-1]

    run, node = client.get_run(run_id), caravel.task(len).bind(url)
    names = "get_info", "result", "get_partial_result", "list_failures", "list_tasks", "get_logs"
    readers = {name: getattr(run, name) for name in (*names, "explain_time")} | {
        "list_runs": client.list_runs,
        "iter_completed": lambda: list(run.iter_completed()),
        "replay_task": lambda: run.replay_task(0),
        "reuse": lambda: client.submit(node, reuse=run).explain_reuse(),
    }
    ShardRouter.call, leaking_names = record_reply, []
    for name, read in readers.items():
        replies.clear()
        with contextlib.suppress(caravel.CaravelError):
            replies.append(repr(read()))
        if TOKEN.encode() in pickle.dumps(replies):
            leaking_names.append(name)
    ShardRouter.call = call
    return leaking_names


def report_files(label, cluster):
    command = ["grep", "-rlF", TOKEN, "."]
    paths = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True).stdout
    print(label, sorted(paths.split()))


def main():
    server = http.server.HTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}/"
    with caravel.LocalCluster(1, 1, replicas=1) as cluster:
        print(f"directory mode: {cluster.directory.stat().st_mode:o}")
        owner, reader = cluster.connect("ada"), cluster.connect("bob")
        nodes = [caravel.task(fetch_scene, retries=0).bind(url, flag) for flag in (False, True)]
        runs = [owner.submit(nodes, shared=True, finish_branches=True)]
        runs[0].wait()
        print("owner:", report_access(owner, runs[0].id, url))
        print("other user:", report_access(reader, runs[0].id, url))
        time.sleep(1)
        report_files("before the deletion:", cluster)
        runs[0].delete()
        time.sleep(5)
        report_files("5 s after it:", cluster)
        for index in range(1, 21):
            owner.submit(caravel.task(len).map([os.urandom(1000) for _ in range(2000)])).wait()
            if index % 4 == 0:
                report_files(f"after {2 * index} MB of other arguments:", cluster)


if __name__ == "__main__":
    main()
