"""Authenticated, framed connections between nodes and clients."""
