"""What makes a recomputed output equal its committed one. `outputs` is the entry point."""
