"""Applies a client's context in an executor, and restores it before each task."""
