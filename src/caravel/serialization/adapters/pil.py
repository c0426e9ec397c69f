"""Pillow: images and their limits."""

from typing import Any

from caravel.serialization.adapters.interface import AllowedGlobals, LibraryAdapter
from caravel.serialization.context.option_helpers import access_attribute

_IMAGE_FORMATS = "Bmp", "Gif", "Jpeg", "Jpeg2K", "Mpo", "Png", "Ppm", "Tiff", "WebP"


def _build_opened_image(cls: Any, state: Any) -> Any:
    """Its constructor opens a file, and so does its `load` if it has the attribute `tile`."""
    (image := cls.__new__(cls)).__setstate__(state)
    return image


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
    allowed_globals=AllowedGlobals(
        data_names="IFDRational Image iTXt",
        module_names=" ".join(
            ["PIL.Image", *(f"PIL.{name}ImagePlugin" for name in _IMAGE_FORMATS)]
        ),
        builders={f"{name}ImageFile": _build_opened_image for name in _IMAGE_FORMATS},
    ),
)
