# K22: A method call on a setup function's unpicklable object does not reach tasks

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** A row that the client inserted into a setup function's DuckDB database was missing in the task.
- **Cause:** Each executor has its own object, and the client's cannot be copied.
- **Tests:** The case K22 of `task_differs_from_direct_call.py`, an expected failure.

## Given up

The change cannot be sent, so only a refusal is possible. Detecting it was tried with a snapshot of the object's references, and with the bytes
of the object itself. Both were unchanged after an `INSERT`, as after a `SELECT`. Refusing every method call would refuse each program that reads
through its connection. Listed types have checks of their own.
