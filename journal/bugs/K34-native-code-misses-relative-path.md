# K34: native code finds no file at a relative path on a worker without the client's directory

**Found by.** A model, by reading. A model tester reproduced it.

**Symptom.** `access("gains.txt")` through `ctypes` answered that the file is absent. Python's calls are refused there.

**Cause.** Files are not sent, and a system call of native code raises no audit event.

**Tests.** `test_native_code_finds_a_relative_path_or_is_refused`, an expected failure.

## Given up

The worker does not have the file, so only a refusal is possible. One attempt was built: on such a worker, the audit hook refused each
`ctypes.dlsym` from the user's code. The test then passed. But it also refused `ctypes.CDLL(None).abs(-3)`, which uses no file, and
PyArrow's `LocalFileSystem().get_file_info("gains.txt")` still reported the file as absent, since an extension module raises no event.

No working directory can give a refusal: a directory without search permission, or a deleted one, changes only `errno`, and the caller
still takes the failure as absence. Tracing the system calls was not built. It would see the path, but not whose it is: native libraries
probe relative paths for optional files. Refusing every task on such a worker would refuse the documented laptop client.

## A design that would see the lookup

The client sends the names in its directory. The substitute directory has a symbolic link for each, and all lead through one dangling link. Following that link updates its access time, so
one `lstat` after the task shows whether any code has looked up a name that the client has. A probe for another name finds nothing on either machine, which answers whose path it is.
`experiments/native-relative-paths/follow_sentinel.py` noticed `ctypes`, Arrow and a child process, on tmpfs and on a disk, and ignored the other probe.

It was not built into the product:

- The client cannot know whether a worker lacks its directory, so every submission would list it, and store the names. Such a directory can hold 100,000 tiles.
- The list changes whenever a run writes a file. In the context, it would give each run new executors, so it needs a field of its own from the plan to the executor.
- Libraries' probes for `.env` or `matplotlibrc` are allowed today, and would need exemptions. A mount with `noatime` shows nothing, and root could write to that directory.

A second look measured the first point. For 100,000 tiles, the listing takes the client 0.13 s of CPU and 728 kB after compression, for each submission, and the links take each substitute directory 1.3 s.
Runs on shared storage, which cannot have this bug, would pay the former. Sending the names only from a directory that looks local would be a guess, since a laptop's mount can be absent on workers, and a local disk can be exported to them.

Most native readers raise for a missing file, so the silent form needs a test of existence or a listing.
