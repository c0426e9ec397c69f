# Transfer encryption

## Problem

With TLS, one worker of 0.2.1 received 0.6 to 0.9 GB/s, which is less than a 10 GbE link. Among 1,000 workers most
fetches also met a new peer: four round trips before the first byte (TCP, TLS, the challenge, the request).

Figures are from an idle 8-core AMD EPYC VM with Python 3.11 and OpenSSL 3.0.19. `cryptography` 51 brings OpenSSL 4.1.

## Options

`experiments/transfer-encryption/measure_options.py`, one run:

| Option | Handshake CPU, both ends | Sender / receiver CPU s per GB | GB/s |
|---|---|---|---|
| Plain TCP over loopback (the roofline of one thread) | | 0.26 / 0.17 | 2.7 |
| `ssl` on a blocking socket, straight into resident memory | 1,078 µs | 0.77 / 0.93 | 1.06 |
| The same with session resumption | 914 µs | | |
| Kernel TLS | Not measured: this kernel lacks it, and `ssl` has the option only from Python 3.12 | | |
| Noise with AES-GCM from `cryptography` | 239 µs | 0.13 for the cipher at each end | |

I expected threads and resumption to be enough. But one TLS stream stays below the link with a whole core, because `ssl`
returns one 16 KiB record per call, and resumption repeats the key exchange. On a busy Xeon the handshakes took 1,941 and
1,582 µs. External pre-shared keys need Python 3.13.

## Choice

Transfers between workers use `Noise_NNpsk0_25519_AESGCM_SHA256`; everything else keeps TLS. Workers already share a secret,
which is all that this pattern needs. The only Python libraries that I found were last released in 2019 and 2020, so the
state machine is ours (110 lines), and a test compares its messages with those of one of them.

- The first message carries the first request, so bytes arrive after two round trips. Noise allows a replay of that message.
  As in WireGuard, it holds a counter that must increase per peer. Its prologue names the responder's incarnation.
- That request has no forward secrecy. Object bytes have it, which those in 0.2.1's datagrams did not.
- A holder no longer proves that it has `node.pem`. Whoever has the cluster secret could already act as a worker.
- A connection ends after 2²² messages, and the transfer resumes on a new one.
- Loopback clusters use the same handshake, and `sendfile` for bodies.

An idle connection has no buffer in user space, so a worker with enough memory keeps one to every peer.

## Result

`benchmarks.data_plane`, into resident pages, range of six transfers in two alternations:

| | TLS on the event loop | Noise |
|---|---|---|
| 60 MB, ms | 56-72 | 21-43 |
| The same, CPU ms of both ends | 109-120 | 37-47 |
| 1,000 x 1 MB from three holders, ms | 1,302-1,684 | 369-736, and 311-390 with [batched grants](transfer-scheduling.md) |

Copies and the cipher add up to 0.71 CPU s per GB, and a transfer takes 0.62 to 0.78. One event loop fills 10 GbE in one
direction with under half a core. Sending and receiving at that rate at once is unmeasured, as is a real 10 GbE link.
Later, while the VM's host was busy, the 60 MB took 67-220 ms with TLS and 26-132 ms with Noise.

## A bug that a test found

After a reset, uvloop calls a socket's reader once more and then stops watching it. If that call returned queued bytes, the
reader never saw the error and took the holder for silent. Each read now also checks `SO_ERROR`.
