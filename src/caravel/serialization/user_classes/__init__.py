"""The identity, definitions and copies of classes that workers cannot import."""
