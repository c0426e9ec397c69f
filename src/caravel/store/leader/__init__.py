"""What a replica does while it leads its shard. None of this state is replicated."""
