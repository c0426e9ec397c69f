"""Pillow: images and their limits."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    stable_classes=["Image"],
)
