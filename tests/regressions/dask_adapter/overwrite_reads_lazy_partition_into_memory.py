# marks: slow
"""`to_textfiles` holds a whole lazy partition in memory if its file exists.

The partition is a generator of 400 MB of lines, which Dask streams to its file. The second call of
the same script finds that file, and the task reads the generator to its end before the write.
With --control, the file does not exist.
"""

import os
from pathlib import Path

import dask.bag as db
from _support import IS_CONTROL, exit_with_verdict, start_value_client

LINE_COUNT, LINE_SIZE = 40_000, 10_000


def get_resident_size():
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def generate_lines(_):
    initial_size = get_resident_size()
    for index in range(LINE_COUNT):
        yield str(index).ljust(LINE_SIZE)
    Path("growth").write_text(str(get_resident_size() - initial_size))


def main():
    with start_value_client() as client:
        Path("lines").mkdir()
        if not IS_CONTROL:
            Path("lines/0.txt.gz").touch()
        bag = db.range(1, npartitions=1).map_partitions(generate_lines)
        bag.to_textfiles("lines/*.txt.gz", scheduler=client.get)
        growth_size = int(Path("growth").read_text())
    print(f"the executor grew by {growth_size >> 20} MiB")
    exit_with_verdict({"is_streamed": True}, {"is_streamed": growth_size < 100 << 20})


if __name__ == "__main__":
    main()
