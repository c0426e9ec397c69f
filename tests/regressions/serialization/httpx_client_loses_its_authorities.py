"""K35: a rebuilt `httpx.Client` trusts the default certificate authorities instead of its own.

One server has a certificate that only the client's own context trusts. The other has one that only
the default authorities trust, which `SSL_CERT_FILE` sets for the client and the worker.
With --control, the client is created in a setup function. Needs the `openssl` command.
"""

import http.server
import os
import ssl
import subprocess
import tempfile
import threading

from _cases import run_programs
from _support import IS_CONTROL

PROGRAM = """
    import ssl, httpx
    {decorator}
    def create_session():
        global SESSION
        SESSION = httpx.Client(verify=ssl.create_default_context(cafile={directory!r} + "/private.pem"))
    if not IS_CONTROL:
        create_session()
    def get_status(port):
        try:
            return SESSION.get(f"https://127.0.0.1:{{port}}/").status_code
        except httpx.ConnectError:
            return "certificate rejected"
    compare_call("K35 server of the client's authority", client, get_status, {private_port})
    compare_call("K35 server of a default authority", client, get_status, {public_port})
"""


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(200)
        self.end_headers()


def start_server(path):
    options = ["-x509", "-newkey", "rsa:2048", "-nodes", "-addext", "subjectAltName=IP:127.0.0.1"]
    options += [
        "-subj",
        f"/CN={os.path.basename(path)}",
        "-keyout",
        f"{path}.key",
        "-out",
        f"{path}.pem",
    ]
    subprocess.run(["openssl", "req", *options], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(f"{path}.pem", f"{path}.key")
    server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


with tempfile.TemporaryDirectory() as directory:
    ports = {f"{name}_port": start_server(f"{directory}/{name}") for name in ("private", "public")}
    os.environ["SSL_CERT_FILE"] = f"{directory}/public.pem"
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]
    decorator = "@caravel.setup" if IS_CONTROL else ""
    run_programs({"K35": PROGRAM.format(directory=directory, decorator=decorator, **ports)})
