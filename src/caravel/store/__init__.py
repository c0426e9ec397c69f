"""The sharded, replicated store."""
