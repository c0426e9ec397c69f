"""Processes that import installed packages once per machine, and fork executors."""
