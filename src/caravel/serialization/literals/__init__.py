"""The bytes and IDs of a client's large arguments."""
