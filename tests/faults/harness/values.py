"""Self-verifying task outputs.

An output is a token, a provenance and a payload that the token determines. The token hashes the
tokens of the task's inputs. The provenance has the nonce of each nondeterministic ancestor, so the
checker can compute the sequential result of any run from its outputs alone.
"""

import hashlib
import struct

_HEADER = struct.Struct("<8sHQ")  # Token, provenance length and payload size.
_PROVENANCE_ENTRY = struct.Struct("<HI")  # Task number and nonce.
_BLOCK_SIZE = 4099  # A prime, so that a misplaced page or chunk changes the payload.
CORRUPT_TOKEN = "corrupt"


def compute_token(key, number, input_tokens, nonce):
    text = f"{key} {number} {nonce} {' '.join(input_tokens)}"
    return hashlib.blake2b(text.encode(), digest_size=8).hexdigest()


def encode_value(token, provenance, payload_size):
    header = _HEADER.pack(bytes.fromhex(token), len(provenance), payload_size)
    entries = [_PROVENANCE_ENTRY.pack(*entry) for entry in sorted(provenance)]
    block = hashlib.shake_128(header).digest(min(payload_size, _BLOCK_SIZE))
    block_count, remainder = divmod(payload_size, _BLOCK_SIZE)
    return b"".join([header, *entries, *[block] * block_count, block[:remainder]])


def decode_value(value):
    """Return the token and the provenance. A wrong payload gives `CORRUPT_TOKEN`."""
    if isinstance(value, bytes) and len(value) >= _HEADER.size:
        token, entry_count, payload_size = _HEADER.unpack_from(value)
        payload_offset = _HEADER.size + entry_count * _PROVENANCE_ENTRY.size
        if payload_offset + payload_size == len(value):
            provenance = list(_PROVENANCE_ENTRY.iter_unpack(value[_HEADER.size : payload_offset]))
            if value == encode_value(token.hex(), provenance, payload_size):
                return token.hex(), provenance
    return CORRUPT_TOKEN, []


def compute_literal_token(key):
    return compute_token(key, "literal", [], None)
