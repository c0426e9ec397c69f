# N545: a stopped cluster did not start on a disk with 0 bytes free

**Found by.** A model tester, on real processes. 0.4.0 has it too.

**Symptom.** `caravel up` failed, often with only `exit_code=70`, so `caravel delete` could not free space.

**Cause.** A clean stop removes SQLite's `-shm` and `-wal` files. Once another program had taken that space, no start could create them.

**Fix.** A stop writes `start.reserve`, of 512 KiB or half of the free space. The next start first removes it.

**Limits.** A directory that 0.4.0 has stopped has no such file. A program that is still writing can take the space again first.

**Test.** `full_disk_prevents_reopening.py`.

**Cost.** 512 KiB per stopped replica, and in each backup.
