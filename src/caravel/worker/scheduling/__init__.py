"""Sans-I/O task ownership and placement."""
