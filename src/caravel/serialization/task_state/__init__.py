"""Keeps a task's changes to loaded code from reaching other tasks and runs."""
