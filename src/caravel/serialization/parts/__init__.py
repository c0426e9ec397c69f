"""Outputs whose items are serialized separately, so that a reader of `node[key]` takes one."""
