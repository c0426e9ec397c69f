"""JAX: arrays and options."""

from caravel.serialization.adapters.interface import LibraryAdapter

ADAPTER = LibraryAdapter(
    stable_classes=["ArrayImpl"],
)
