# N851: The end of a suspension continues a child that the task had stopped

**Open, found by reading the code.** The worker sends `SIGCONT` to the executor's whole process group, also after it has decided against a suspension.
A child that the task stopped with a signal then runs again. `preemptible=False` avoids it.
