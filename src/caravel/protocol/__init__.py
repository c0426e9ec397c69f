"""Message structs, identifiers, errors and limits."""
