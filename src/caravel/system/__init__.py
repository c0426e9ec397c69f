"""Calls of the operating system and the interpreter that several layers need."""
