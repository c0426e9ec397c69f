# Handshake and framing

## Problem

Running pickled code is the product, so no byte may reach a decoder before the peer is
authenticated. Workers also open many short connections, and the CPU budget is 1 ms per task over
all processes, so the handshake has to be cheap.

Figures are CPU time of both ends, three alternating runs of
`experiments/handshake-and-framing/measure_transport.py` on a 32-core VM that other jobs were
loading. They are rough: the same case varied by up to 70%.

## Handshake

| Option | Outcome |
|---|---|
| The client sends a bearer token | Not built. Whoever takes over a dead node's port receives the secret. |
| The server sends a challenge first | Not built. The client would either send its first message to an unverified server or wait one more round trip. |
| The client sends a hello first; its proof shares a write with its first message | Chosen: one round trip, and a wrong secret is an exception of `open_connection`, not a later close. |

| Connect, one request and reply, close | CPU time, µs |
|---|---|
| TCP only (the floor) | 115, 116, 135 |
| With the HMAC handshake and framing | 212, 229, 260 |
| With TLS 1.3, default key exchange | 6,818, 8,219, 9,240 |
| With TLS 1.3, P-256 key exchange | 1,987, 2,028, 2,673 |

The first TLS figure was ten times what `openssl speed` predicts. Two guesses were wrong:

1. The event loop's TLS layer. A handshake between two `MemoryBIO`s, with no loop, took 5.0 to 7.9 ms.
2. ECDSA certificates. With Ed25519 that handshake still took 4.8 to 5.1 ms.

`perf` showed generic big-number code. With `set_ecdh_curve("prime256v1")` alone, the same handshake
took 0.8 to 1.4 ms (OpenSSL 3.0.19), and Ed25519 gained nothing on top (1.5 ms), so the certificates
stay ECDSA. Why this build's default is slow was not found. A TLS connection still costs twice the
budget of a task, so nothing on a per-task path may open one.

User secrets are derived from the cluster secret instead of being looked up in a table. A replica
with an empty disk and a worker can then authenticate anyone, and only revocations are replicated.

## Framing

| Encode and decode, µs per message | 1 message per write | 32 messages per write |
|---|---|---|
| A length prefix per message (inlined, no limit checks) | 1.02, 1.64, 1.82 | 0.51, 0.94, 1.00 |
| A length prefix per write, around a MessagePack array | 1.66, 2.58, 2.83 | 0.38, 0.65, 0.66 |

The array is decoded in one call, which gains 30% on a busy connection. A lone message loses about
1 µs, partly to the checks that the other candidate omits, next to a system call that costs far
more. The array was chosen because busy connections are the ones that saturate a shard leader.

`send` encodes at once and does not queue the object. Queueing would save a call per message, but a
sender that changed a list afterwards would change a message that it considers sent.
