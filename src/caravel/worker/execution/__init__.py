"""Execution of a worker's tasks in its executor processes."""
