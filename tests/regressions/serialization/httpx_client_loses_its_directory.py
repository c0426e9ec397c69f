# requires: openssl
"""K35: a rebuilt `httpx.Client` lacks a directory of authorities that it has beside a file.

With --control, that authority is loaded from its file.
"""

from _cases import run_programs

PROGRAM = """
    import http.server, os, ssl, subprocess, threading
    import certifi, httpx
    os.mkdir("authorities")
    options = "-x509 -newkey rsa:2048 -nodes -subj /CN=tiles -addext subjectAltName=IP:127.0.0.1"
    options += " -keyout key.pem -out authorities/tiles.pem"
    subprocess.run(["openssl", "req", *options.split()], check=True, capture_output=True)
    subprocess.run(["openssl", "rehash", "authorities"], check=True)
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain("authorities/tiles.pem", "key.pem")
    server = http.server.HTTPServer(("127.0.0.1", 0), http.server.SimpleHTTPRequestHandler)
    server.socket = server_context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    context = ssl.create_default_context(cafile=certifi.where(), capath="authorities")
    if IS_CONTROL:
        context.load_verify_locations("authorities/tiles.pem")
    SESSION = httpx.Client(verify=context, trust_env=False)
    def get_status(port):
        return SESSION.get(f"https://127.0.0.1:{port}/").status_code
    compare_call("K35 directory of authorities", client, get_status, server.server_port)
    SESSION = httpx.Client(verify=ssl.create_default_context(capath="authorities"), trust_env=False)
    compare_call("K35 only a directory", client, get_status, server.server_port)
"""

run_programs({"K35": PROGRAM})
