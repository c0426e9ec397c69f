"""NumPy arrays, and the memory that they share. Most of these modules import NumPy."""
