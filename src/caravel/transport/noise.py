"""Noise_NNpsk0_25519_AESGCM_SHA256 (revision 34 of noiseprotocol.org/noise.html), without I/O.

    initiator -> responder   psk, e
    responder -> initiator   e, ee

Class and method names follow section 5 of the specification. See journal/transfer-encryption.md.
"""

import hashlib
import hmac
from secrets import token_bytes

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

PROTOCOL_NAME = b"Noise_NNpsk0_25519_AESGCM_SHA256"
MAX_MESSAGE_SIZE = 65_535
TAG_SIZE = 16
MAX_PAYLOAD_SIZE = MAX_MESSAGE_SIZE - TAG_SIZE
# Per key. This keeps AES-GCM within the margin that TLS 1.3 requires (RFC 8446, section 5.5).
MAX_MESSAGE_COUNT = 1 << 22
# What a forged, damaged or truncated message raises.
NOISE_ERRORS = (InvalidTag, ValueError)

_KEY_SIZE = 32
_NONCE_SIZE = 12
_SHA256 = SHA256()


def derive_preshared_key(cluster_secret: bytes) -> bytes:
    return hmac.digest(cluster_secret, PROTOCOL_NAME, "sha256")


class CipherState:
    """One direction of a session."""

    __slots__ = ("_nonce", "cipher")

    def __init__(self, key: bytes) -> None:
        self.cipher = AESGCM(key)
        self._nonce = -1

    def take_nonce(self) -> bytes:
        self._nonce += 1
        if self._nonce >= MAX_MESSAGE_COUNT:
            raise ConnectionAbortedError(
                f"the key has reached max_message_count={MAX_MESSAGE_COUNT}"
            )
        return self._nonce.to_bytes(_NONCE_SIZE)

    def encrypt_message(self, payload: bytes, associated_data: bytes | None = None) -> bytes:
        return self.cipher.encrypt(self.take_nonce(), payload, associated_data)

    def decrypt_message(
        self, message: bytes | memoryview, associated_data: bytes | None = None
    ) -> bytes:
        return self.cipher.decrypt(self.take_nonce(), message, associated_data)


class HandshakeState:
    """The initiator writes and then reads one message. The responder reads and then writes."""

    __slots__ = ("_chaining_key", "_hash", "_is_initiator", "_local_key", "_remote_key")

    def __init__(self, preshared_key: bytes, prologue: bytes, is_initiator: bool) -> None:
        self._is_initiator = is_initiator
        self._chaining_key = self._hash = PROTOCOL_NAME  # It has the size of a hash.
        self._local_key: X25519PrivateKey | None = None
        self._remote_key: X25519PublicKey | None = None
        self._mix_hash(prologue)
        # MixKeyAndHash. Its third output is not needed, because the token "e" replaces that key.
        self._mix_hash(self._mix_key(preshared_key))

    def write_message(self, payload: bytes) -> bytes:
        # Any 32 bytes are a key (RFC 7748, 6.1). With cold caches, `generate` takes 55 µs longer.
        self._local_key = X25519PrivateKey.from_private_bytes(token_bytes(_KEY_SIZE))
        public_key = self._local_key.public_key().public_bytes_raw()
        ciphertext = self._mix_public_key(public_key).encrypt_message(payload, self._hash)
        self._mix_hash(ciphertext)
        return public_key + ciphertext

    def read_message(self, message: bytes) -> bytes:
        public_key, ciphertext = message[:_KEY_SIZE], message[_KEY_SIZE:]
        self._remote_key = X25519PublicKey.from_public_bytes(public_key)
        payload = self._mix_public_key(public_key).decrypt_message(ciphertext, self._hash)
        self._mix_hash(ciphertext)
        return payload

    def split_keys(self) -> tuple[CipherState, CipherState]:
        """Return the states for sending and for receiving, after both messages."""
        responder_key = self._mix_key(b"")
        states = CipherState(self._chaining_key), CipherState(responder_key)
        return states if self._is_initiator else (states[1], states[0])

    def _mix_public_key(self, public_key: bytes) -> CipherState:
        """Process the token "e", and in the second message "ee"."""
        self._mix_hash(public_key)
        key = self._mix_key(public_key)
        if self._local_key is not None and self._remote_key is not None:
            key = self._mix_key(self._local_key.exchange(self._remote_key))
        return CipherState(key)

    def _mix_hash(self, data: bytes) -> None:
        self._hash = hashlib.sha256(self._hash + data).digest()

    def _mix_key(self, key_material: bytes) -> bytes:
        outputs = HKDF(_SHA256, 2 * _KEY_SIZE, self._chaining_key, None).derive(key_material)
        self._chaining_key = outputs[:_KEY_SIZE]
        return outputs[_KEY_SIZE:]
