# N480: Threads that bind at the same time deadlock

## Found by

A model, from a partition test that hung in CI. It is a regression of this release, which calls `sys._current_frames` in each
capture.

## How it showed

The whole process stopped, and no timeout fired. Its main thread held the GIL, and waited in `_PyThread_CurrentFrames` for the
lock of the thread list.

## Cause

Python 3.11 before 3.11.9 can start a collection while it holds that lock (CPython's issue 106883). A finalizer or a callback of
the collector then releases the GIL.

## Fix

Both callers turn the collector's threshold off around that call. `gc.disable` would not do, since a compilation in another thread
enables it again.

## Test

`tests/unit/test_thread_frames.py`. A script with whole binds did not reproduce it.

## Cost

A lock and three calls per capture. Not measured.
