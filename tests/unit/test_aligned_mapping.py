"""Huge pages change neither the content of a mapping nor its copy-on-write isolation."""

import mmap
import os

import pytest

from caravel.executor.mappings import HUGE_PAGE_SIZE, AlignedMapping, create_memfd

FILE_SIZE = 3 * HUGE_PAGE_SIZE + 5000


@pytest.fixture
def descriptor():
    descriptor = create_memfd(b"aligned-mapping-test")
    os.ftruncate(descriptor, FILE_SIZE)
    yield descriptor
    os.close(descriptor)


def test_populating_keeps_shared_and_private_content(descriptor):
    shared = AlignedMapping(descriptor, mmap.MAP_SHARED)
    private = AlignedMapping(descriptor, mmap.MAP_PRIVATE)
    assert shared.address % HUGE_PAGE_SIZE == 0
    shared.view[:6] = b"shared"
    private.view[:4] = b"copy"
    shared.populate_range(8192, FILE_SIZE - 8192)
    private.view[HUGE_PAGE_SIZE] = 1
    assert private.view[:6] == b"copyed"
    assert os.pread(descriptor, FILE_SIZE, 0) == b"shared".ljust(FILE_SIZE, b"\0")


def test_missing_huge_pages_exclude_resident_and_partial_ones(descriptor):
    os.pwrite(descriptor, b"x" * HUGE_PAGE_SIZE, HUGE_PAGE_SIZE)
    mapping = AlignedMapping(descriptor, mmap.MAP_SHARED)
    assert mapping.list_missing_huge_pages(1, FILE_SIZE - 1) == [0, 2 * HUGE_PAGE_SIZE]


def test_file_is_unmapped_with_its_last_view(descriptor):
    def is_mapped():
        with open("/proc/self/maps") as file:
            return "aligned-mapping-test" in file.read()

    view = AlignedMapping(descriptor, mmap.MAP_SHARED).view[:1]
    assert is_mapped()
    del view
    assert not is_mapped()
