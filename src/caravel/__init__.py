"""Caravel: a workflow engine with no central scheduler."""
