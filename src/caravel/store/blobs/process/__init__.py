"""Runs the blob service in a child of the replica, so that it never delays consensus."""
