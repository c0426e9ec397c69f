# K33: native code and child processes read the worker's value of a variable that was not sent

**Found by.** A model, by reading. A model tester reproduced it.

**Symptom.** A shell script that a task starts used its default endpoint, and not the one from the client's `.env` file.

**Cause.** A variable is sent only if code reads or names it, because sent variables are stored with the run, and many are secrets.

**Tests.** The `K33` case of `tests/regressions/serialization/task_differs_from_direct_call.py`, an expected failure, and `test_process_guards.py`.

## A shell's expansion is refused

The read in the symptom is visible before it happens, as `$NAME` in shell code. `executor/context/shell_variables.py` reads the command and the user's scripts that it runs, and refuses
a name that the client has and the child would lack. Nothing more is sent or stored. A worker that has the variable is not refused: that is how workers' credentials are used, and a cluster
that was started from the client's shell has the same value.

It wraps `Popen` and `os.system`, because nearly every client has private variables, and an audit hook would slow all tasks. The check of a command that is no script takes 64 µs, beside about 3.6 ms for its task.

It errs toward refusing a script that gets the variable by `eval` or `export $(...)`, or never reaches the expansion. A search of the tests, examples and docs found one new refusal besides the case K33:
a test that expanded a client's token to show that it is unset, which differs from the direct call. It now uses `printenv`. A script behind `env`, `timeout` or a computed path is not read.

Other languages have no such syntax: a string in a Python script may be a key of the `.env` file that it loads itself, and `libgdal` names credentials that most tasks never use.
A value on an untouched page would show a native `getenv`, but `execve` reads all values, and the placeholder would make an unset variable empty. That was not built.

## Given up

No fix exists that keeps the promise about secrets. The right value needs the variable to be sent. A refusal needs the read to be seen,
but a child process or native code reads `environ` in its own memory, with no system call. Two clients, one whose script reads the
variable and one whose `.env` only has a password that no task uses, give the same run and the same system calls. So sending stores the
second one's password, and refusing fails its correct program. A placeholder value makes both wrong without an error. For a library's
read of an inherited variable, the worker's value is the documented way to use the workers' own credentials.

A refusal of child processes alone was examined too: fail a task that starts one while the client has set a variable that was not sent. That is every program with `load_dotenv()` and a call
of `gdal_translate`, and nearly all of those are right. It would still miss native code. Sending those variables becomes acceptable only once they are
[sealed](K59-password-on-store-disks.md), and other users' tasks cannot read an executor's memory.
