"""Enforces quotas over all shards, outside the log and with no central process."""
