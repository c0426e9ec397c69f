"""What Caravel knows about each library but NumPy. See "Adding an adapter" in CONTRIBUTING.md."""
