"""Raft consensus that tolerates empty and rolled-back disks. It knows nothing of runs."""
