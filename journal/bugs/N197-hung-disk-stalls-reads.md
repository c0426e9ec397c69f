# N197: one hung disk made a read of 100 MB take 45 s

**Found by.** A model tester, on 0.4.0.

**Symptom.** The other two replicas had every blob.

**Cause.** The replica sent keep-alives for 15 s per read, and the queued reads kept their replica.

**Fix.** A read gives a replica's disk 2 s, and twice as long in each further round. Reads that were queued while their
replica failed a request move on at once.

**Tests.** `hung_disk_stalls_reads.py`.

**Cost.** A read from a disk that needs over 2 s per MiB is restarted.
