"""Bounds and orders the bulk bytes on a link, for fetches and uploads alike. It does no I/O."""
