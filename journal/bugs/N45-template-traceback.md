# N45: a signal during a worker's start logged a traceback

**Found by.** A model tester, on real processes.

**Symptom.** launcher.log had a raw traceback from `bind`.

**Cause.** The fork server's stop removed the socket directory while a template was starting.

**Fix.** A template exits silently once that directory is gone.

**Tests.** `test_template_exits_silently_after_its_socket_directory_is_removed` in `tests/integration/test_operator_procedures.py`.

**Cost.** None.
