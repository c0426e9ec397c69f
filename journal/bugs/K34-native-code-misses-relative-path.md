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
