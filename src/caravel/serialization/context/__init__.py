"""The state of the client process that a task depends on besides its code and arguments."""
