"""Moves the modified pages of shared libraries into a file, which makes forks cheaper.

For each mapping that has private pages, a fork inserts a node into one kernel tree per ancestor
process, under a lock that all executors share. A mapping without them costs neither that nor a copy
of its page table. See journal/executor-cost.md.
"""

import ctypes
import mmap
import re
import struct

from caravel.executor.mappings import create_memfd, mprotect, replace_mapping
from caravel.system.file_system import write_fully

_MODIFIED_MAPPING = re.compile(
    rb"^(\w+)-(\w+) r([w-])-p \S+ \S+ \d+ +(/.*\.so\b.*)\n(?:[A-Z].*\n)*?Anonymous: +[1-9]", re.M
)
# The interpreter may write to these between the copy of a mapping and its replacement.
_INTERPRETER_PATH = re.compile(rb"/(ld[-.]|libc[-.]|libpthread|libpython|libffi|_ctypes\.)[^/]*$")
# A library's headers, code and constants, which are consecutive in its file.
_CODE_MAPPINGS = re.compile(
    rb"^(\w+)-\w+ r--p 0+ \S+ (\d+) +/.*\.so\b.*\n"
    rb".* r-xp \S+ \S+ \2 .*\n\w+-(\w+) r--p \S+ \S+ \2 ",
    re.M,
)
# `dl_phdr_info` and `Elf64_Phdr`. See dl_iterate_phdr(3).
_LIBRARY_INFO = struct.Struct("QQQH")
_PROGRAM_HEADER = struct.Struct("II6Q")
_LibraryVisitor = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p)
_PT_LOAD = 1
# A larger one may be an allocator's pool, which expects zeros in the pages that it has discarded.
_MAX_COPIED_BSS_SIZE = 256 * 1024


def _list_modified_mappings() -> list[tuple[bytes, bytes, bytes, bytes]]:
    with open("/proc/self/smaps", "rb") as file:
        return _MODIFIED_MAPPING.findall(file.read())


def _find_segment_stops() -> dict[int, int]:
    """Map the end of each library's data in its file to the end of a small `.bss` after it."""
    stops = {}

    def visit_library(info_address: int, *arguments: object) -> int:
        info = ctypes.string_at(info_address, _LIBRARY_INFO.size)
        base, _name, address, count = _LIBRARY_INFO.unpack(info)
        headers = ctypes.string_at(address, count * _PROGRAM_HEADER.size)
        for kind, _, _, start, _, file_size, size, _ in _PROGRAM_HEADER.iter_unpack(headers):
            if kind == _PT_LOAD and size - file_size <= _MAX_COPIED_BSS_SIZE:
                file_stop, stop = base + start + file_size, base + start + size
                stops[file_stop + -file_stop % mmap.PAGESIZE] = stop + -stop % mmap.PAGESIZE
        return 0

    ctypes.PyDLL(None).dl_iterate_phdr(_LibraryVisitor(visit_library), None)
    return stops


def remap_library_data() -> None:
    """Call this with one thread and after `gc.freeze`, so that no code of a library can run."""
    with open(create_memfd(b"caravel-library-data"), "r+b", buffering=0) as file:
        offset = 0
        segment_stops = _find_segment_stops()
        for start, stop, write_flag, path in _list_modified_mappings():
            is_writable = write_flag == b"w"
            if is_writable and _INTERPRETER_PATH.search(path):
                continue
            address, stop_address = int(start, 16), int(stop, 16)
            if is_writable:
                stop_address = segment_stops.get(stop_address, stop_address)
            size = stop_address - address
            write_fully(file.fileno(), ctypes.string_at(address, size), offset)
            protection = mmap.PROT_READ | is_writable * mmap.PROT_WRITE
            replace_mapping(address, size, protection, mmap.MAP_PRIVATE, file.fileno(), offset)
            offset += size


def merge_library_mappings() -> None:
    """Give each library the layout of `ld -z noseparate-code`. Call `remap_library_data` first."""
    with open("/proc/self/maps", "rb") as file:
        matches = _CODE_MAPPINGS.findall(file.read())
    for start, _, stop in matches:
        mprotect(int(start, 16), int(stop, 16) - int(start, 16), mmap.PROT_READ | mmap.PROT_EXEC)
