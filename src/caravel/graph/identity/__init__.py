"""Digests that are equal for equal calls, whichever process bound them. `reuse` compares them."""
