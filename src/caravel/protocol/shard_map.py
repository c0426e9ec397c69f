"""The replica addresses of all shards, each list with its version."""

from collections.abc import Container

from caravel.protocol.structs import Message

# The `address_version` and the membership version at which a shard had its addresses.
ShardVersion = tuple[int, int]


class ShardMap(Message):
    """A leader sends this before its first reply on a connection, and after each change."""

    shards: list[list[str]]
    versions: list[ShardVersion]

    def merge_newer_entries(
        self,
        other: "ShardMap",
        sender_index: int | None = None,
        connected_indices: Container[int] = (),
    ) -> list[int]:
        """Take the new and the newer entries of `other`, and return their shard indices.

        If the leader of shard `sender_index` sent `other`, that entry is current at any version.
        The leaders of `connected_indices` send their own entries, which a higher `address_version`
        alone does not replace: a cluster file has one for all shards, even if only one has moved.
        """
        shard_indices = []
        for index, version in enumerate(other.versions):
            if index in (len(self.shards), sender_index) or (
                version > self.versions[index]
                and (index not in connected_indices or version[1] > self.versions[index][1])
            ):
                self.shards[index : index + 1] = [list(other.shards[index])]
                self.versions[index : index + 1] = [version]
                shard_indices.append(index)
        return shard_indices
