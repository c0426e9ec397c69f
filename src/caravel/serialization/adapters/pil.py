"""Pillow: images and their limits."""

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.context.option_helpers import access_attribute

ADAPTER = LibraryAdapter(
    stable_classes=["Image"],
    options={
        "PIL.Image": access_attribute("MAX_IMAGE_PIXELS")._replace(
            is_default=lambda _, pixel_count: pixel_count == 2**30 // 12
        ),
        "PIL.ImageFile": access_attribute("LOAD_TRUNCATED_IMAGES")._replace(
            is_default=lambda _, is_enabled: not is_enabled
        ),
    },
)
