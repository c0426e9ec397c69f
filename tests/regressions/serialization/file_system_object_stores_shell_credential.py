# marks: slow
"""A shell credential is stored with a run that holds an fsspec file system, as every Dask read does.

fsspec copies FSSPEC_<PROTOCOL>_* into each instance's `storage_options`, which its pickle has. No
user code reads or names the variable. With --control the run holds no file system.
"""

import http.server
import json
import os
import subprocess
import sys
import threading

from _live_files import glob_paths, read_files
from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster

CONTENT = b"area\n1\n2\n"
SOURCES = {
    "dask": "graph = dd.read_csv(f'webhdfs://127.0.0.1:{port}/fields.csv', storage_options=OPTIONS).area.sum()",
    "global": """
FILES = fsspec.filesystem("webhdfs", host="127.0.0.1", port=port, **OPTIONS)
graph = caravel.task(lambda: FILES.cat_file("/fields.csv").count(b"\\n")).bind()
""",
    "control": "graph = caravel.task(abs).bind(-3)",
}
PROGRAM = """
import sys
import dask.dataframe as dd, fsspec
import caravel

port, OPTIONS = int(sys.argv[1]), dict(user="ada")
{}
with caravel.connect() as client:
    assert client.submit(graph).result(timeout=120) == 3
"""


class WebHdfsHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        status = {"FileStatus": {"type": "FILE", "length": len(CONTENT)}, "FileChecksum": "0"}
        body = CONTENT if "op=OPEN" in self.path else json.dumps(status).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


def main():
    case = "control" if IS_CONTROL else "global" if "global" in sys.argv else "dask"
    password = "example" + os.urandom(8).hex()
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), WebHdfsHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with start_multi_user_cluster(workers=1) as (cluster, directory):
        (directory / "submit.py").write_text(PROGRAM.format(SOURCES[case]))
        environment = {
            **os.environ,
            "FSSPEC_WEBHDFS_PASSWORD": password,
            "NO_PROXY": "127.0.0.1",
            "CARAVEL_CLUSTER": str(cluster.cluster_file),
        }
        command = [sys.executable, "submit.py", str(server.server_port)]
        subprocess.run(command, env=environment, cwd=directory, check=True)
        files = read_files(glob_paths(cluster.directory, "store-*/**/*"))
        names = sorted({path.name for path, data in files.items() if password.encode() in data})
    exit_with_verdict("FSSPEC_WEBHDFS_PASSWORD on no replica's disk", names or "none", not names)


if __name__ == "__main__":
    main()
