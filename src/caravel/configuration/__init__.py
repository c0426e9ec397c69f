"""The cluster file and node settings."""
