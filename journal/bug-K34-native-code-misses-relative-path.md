# K34: native code finds no file at a relative path on a worker without the client's directory

**Found by.** A model, by reading. A model tester reproduced it.

**Symptom.** `access("gains.txt")` through `ctypes` answered that the file is absent. Python's calls are refused there.

**Cause.** Files are not sent, and a system call of native code raises no audit event.

**Tests.** `test_native_code_finds_a_relative_path_or_is_refused`, an expected failure.

## Still open

No attempt was built, and the following is an argument, not a proof.
The worker does not have the file, so only a refusal is possible. No working directory can give one: a directory without search
permission, or a deleted one, changes only `errno`, and the caller still takes the failure as absence. Tracing the system calls would
see the path, but not whose it is. Native libraries probe relative paths for optional files, and the same call is right in those programs.
Refusing every task on such a worker would refuse the documented laptop client, whose tasks use URLs.
