# N351: `caravel drain` reported a restarted or paused worker as drained

**Found by.** A model tester.

**Symptom.** A worker crashed during its drain. The command printed "drained", and the supervisor restarted the worker, which took tasks again.
The command also printed "drained" for a worker that was paused for 20 s.

**Cause.** The supervisor knew a drain only by exit code 0. The command took any 15 s of absence for an exit.

**Fix.** A worker tells its launcher when its drain starts, and is not restarted after that. If the command cannot reach an absent worker, it
also needs the leader's record that the connection closed, and not for silence. Otherwise it waits, and fails after `--timeout`.

**Tests.** `drain_reports_restarted_worker_as_drained.py`, with and without `--pause`.

**Cost.** For a worker whose machine is lost during the drain, the command waits for its timeout. So it does if a firewall hides the worker
from the command and the leader changes in the 15 s after the exit. A worker that dies before it has read the request is still restarted.
