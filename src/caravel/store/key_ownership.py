"""The replicated record of the buckets of idempotency keys that a shard has taken or given away."""

from collections.abc import Iterable
from itertools import pairwise

from caravel.protocol.errors import KeyMovedError
from caravel.protocol.key_buckets import list_key_owners

# (source_index, target_index): all buckets for which the target is the source's next owner.
KeyMove = tuple[int, int]


class KeyOwnership:
    """A source logs its fence before the target reads the last keys, so no key has two owners."""

    def __init__(self, fenced_moves: Iterable[KeyMove], received_moves: Iterable[KeyMove]) -> None:
        self.fenced_moves = set(fenced_moves)
        self.received_moves = set(received_moves)

    def find_fence(self, user: str, key: str) -> KeyMovedError | None:
        """Return an error if this shard has given the key's bucket away."""
        for move in pairwise(list_key_owners(user, key)) if self.fenced_moves else ():
            if move in self.fenced_moves:
                return KeyMovedError.build(move[1], key)
        return None

    def require_owner(self, shard_index: int, user: str, key: str) -> None:
        """Raise `KeyMovedError` with the shard to ask next, unless this one owns the key."""
        if error := self.find_fence(user, key):
            raise error
        if shard_index:
            owners = list_key_owners(user, key)
            source_index = max(index for index in owners if index < shard_index)
            if shard_index not in owners or (source_index, shard_index) not in self.received_moves:
                raise KeyMovedError.build(source_index, key)

    def has_received_all(self, shard_index: int) -> bool:
        return all((index, shard_index) in self.received_moves for index in range(shard_index))
