"""Finished runs, kept in SQLite."""
