"""Durable blobs: code, literals, run outputs and checkpoints, kept outside the Raft log."""
