"""The seeds of tasks, and the random generators of which several tasks have a copy."""
