"""File writes and listings that stay correct when a task runs more than once."""
