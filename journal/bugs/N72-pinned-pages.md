# N72: A write through pinned pages was missed

- **Found by:** A model tester.
- **Symptom:** After a read into a registered buffer of io_uring, the next `bind` sent the old array.
- **Cause:** Such a write causes no fault, so userfaultfd does not record it.
- **Fix:** An array is not tracked while the process has pinned or locked pages, an io_uring with registered buffers, or a mapping of an
  NVIDIA device. A later pin counts as a write, which repeats that check. A first attempt read only `VmPin`, which stayed 0 for the script's
  ring.
- **Tests:** `pinned_array_write_is_not_detected.py`. The cases of RDMA and CUDA are untested.
- **Cost:** Each protection reads `/proc`. Such a process hashes its arrays at every check. Not measured.
