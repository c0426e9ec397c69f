"""The CPU cost of a connection and of a byte, with Python's TLS at its best and with Noise."""

import contextlib
import os
import socket
import ssl
import tempfile
import time
from pathlib import Path

import xxhash

from caravel.configuration.certificates import add_certificates
from caravel.transport import noise
from caravel.transport.congestion import select_reno
from caravel.transport.credentials import create_node_credentials
from caravel.transport.tls import NODE_SERVER_NAME, create_server_context, get_client_context

OBJECT_SIZE = 60_000_000
OBJECT_COUNT = 20


def report_cost(name, action, count=500):
    start_s = time.process_time()
    for _ in range(count):
        action()
    print(f"{name}: {1e6 * (time.process_time() - start_s) / count:.1f} us", flush=True)


def complete_tls_handshake(session=None):
    inbound, outbound = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(inbound, outbound, False, NODE_SERVER_NAME, session)
    server = server_context.wrap_bio(outbound, inbound, True)
    for end in (client, server, client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    server.write(b"x")
    client.read(1)
    assert client.session_reused == (session is not None)
    return client


def complete_noise_handshake():
    initiator, responder = [noise.HandshakeState(bytes(32), b"", flag) for flag in (True, False)]
    responder.read_message(initiator.write_message(b""))
    initiator.read_message(responder.write_message(b""))
    return initiator.split_keys(), responder.split_keys()


def report_blocking_transfer(uses_tls):
    """Blocking sockets that read straight into resident memory, as a thread would."""
    data = memoryview(bytearray(os.urandom(OBJECT_SIZE)))
    server = socket.create_server(("127.0.0.1", 0))
    select_reno(server)
    is_sender = not os.fork()
    start_s, start_time = time.process_time(), time.monotonic()
    peer = server.accept()[0] if is_sender else socket.create_connection(server.getsockname())
    if uses_tls and is_sender:
        peer = server_context.wrap_socket(peer, server_side=True)
    elif uses_tls:
        peer = client_context.wrap_socket(peer, server_hostname=NODE_SERVER_NAME)
    for _ in range(OBJECT_COUNT):
        offset = 0
        while offset < OBJECT_SIZE:
            offset += (peer.send if is_sender else peer.recv_into)(data[offset:])
    size_gb = OBJECT_SIZE * OBJECT_COUNT / 1e9
    cpu_s_per_gb = (time.process_time() - start_s) / size_gb
    gb_per_s = size_gb / (time.monotonic() - start_time)
    print(f"{uses_tls=} {is_sender=} {cpu_s_per_gb=:.2f} {gb_per_s=:.2f}", flush=True)
    os._exit(0) if is_sender else os.wait()


with tempfile.TemporaryDirectory() as directory:
    credentials = add_certificates(create_node_credentials(), Path(directory))
    server_context = create_server_context(credentials)
    client_context = get_client_context(credentials)
report_cost("TLS handshake", complete_tls_handshake)
server_context.num_tickets = 1
ticket = complete_tls_handshake().session
server_context.num_tickets = 0
report_cost("resumed TLS handshake", lambda: complete_tls_handshake(ticket))
report_cost("Noise handshake", complete_noise_handshake)
state, payload = noise.CipherState(bytes(32)), bytes(noise.MAX_PAYLOAD_SIZE)
report_cost("AES-GCM of 64 KiB", lambda: state.encrypt_message(payload))
report_cost("digest of 64 KiB", lambda: xxhash.xxh3_128_digest(payload))
report_blocking_transfer(uses_tls=False)
report_blocking_transfer(uses_tls=True)
