"""Submitting runs and reading their status and results."""
