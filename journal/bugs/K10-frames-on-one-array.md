# K10: Two dataframes on one array became copies (partly fixed)

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** A write to one of two frames built with `copy=False` did not reach the other.
- **Cause:** Every pandas array counted as protected by copy-on-write.
- **Fix:** A block without references is an ordinary array: a view within one output or the globals, and read-only across arguments.
  **Still open:** pandas 2 without copy-on-write, and other libraries' objects. Pillow has no public way to tell whose memory an image uses.
- **Tests:** The case K10 of `shared_data_becomes_separate_copies.py`. `K10_other_objects` is an expected failure.
- **Cost:** A call with several frames compares their blocks at each `bind`. Not measured.

## Given up

- **pandas 2 without copy-on-write.** The attempt treated its blocks as ordinary arrays. With pandas 2.3.3, a task that scaled a column of its
  argument `table` in place, and only took the length of the global `table.iloc[:8]`, then failed with `SerializationError`. It is right
  today. A global cannot load as a view of an argument, since the executor loads and keeps the globals first.
- **Pillow.** An image does not show its buffer to the garbage collector, and has its address only inside a private C structure. So no
  supported interface detects the sharing.

A tensor's storage inside a contiguous array, as from `torch.from_numpy`, now loads on that array within one argument, one output or the
globals (`partly_fixed_state_of_tensor_views.py`). Such a value is pickled twice. Two arguments that share memory so are pickled together,
and again at each `bind`: with 32 MB, one took 39 ms instead of 9 ms on a busy machine. Between an argument and a global they are still
copies, as is an array that covers only a part of a storage. No fix for those two forms was tried.
