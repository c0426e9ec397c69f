# K33: native code and child processes read the worker's value of a variable that was not sent

**Found by.** A model, by reading. A model tester reproduced it.

**Symptom.** A shell script that a task starts used its default endpoint, and not the one from the client's `.env` file.

**Cause.** A variable is sent only if code reads or names it, because sent variables are stored with the run, and many are secrets.

**Tests.** The `K33` case of `tests/regressions/serialization/task_differs_from_direct_call.py`, an expected failure.

## Given up

No fix exists that keeps the promise about secrets. The right value needs the variable to be sent. A refusal needs the read to be seen,
but a child process or native code reads `environ` in its own memory, with no system call. Two clients, one whose script reads the
variable and one whose `.env` only has a password that no task uses, give the same run and the same system calls. So sending stores the
second one's password, and refusing fails its correct program. A placeholder value makes both wrong without an error. For a library's
read of an inherited variable, the worker's value is the documented way to use the workers' own credentials.

A refusal of child processes alone was examined too: fail a task that starts one while the client has set a variable that was not sent. That is every program with `load_dotenv()` and a call
of `gdal_translate`, and nearly all of those are right. It would still miss native code. Sending those variables becomes acceptable only once they are
[sealed](K59-password-on-store-disks.md), and other users' tasks cannot read an executor's memory.
