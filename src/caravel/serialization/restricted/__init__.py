"""Loads another user's stored value only if it is data, so that none of that user's code runs."""
