"""Measures a worker's CPU and link, independently of its tasks. See journal/worker-speeds.md."""
