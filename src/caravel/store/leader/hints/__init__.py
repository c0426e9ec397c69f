"""What a leader measures and tells workers so that they can schedule. None of it is replicated."""
