# N425: abandoned machines replaced a resumed shard in the shard map

**Found by.** A model tester, on real processes. It was a regression from the fixes of
[N290](N290-other-shard-restores-retired-addresses.md) and N293.

**Symptom.** A shard had resumed at new addresses, and its old machines booted. While the new ones rebooted, shard 0 logged the old
addresses and kept them. A worker that started then executed none of the shard's runs.

**Cause.** Shard 0 had the new addresses only from its file, with membership version 0, because it did not log a report that confirmed them.
So the old machines' report was newer, and their confirmations then blocked the real shard's.

**Fix.** A confirming report is logged if its version is higher. A confirmation does not block a report with a higher `address_version`
than its own.

**Attempts and limits.** If the old machines report before the new ones ever have, they are listed until the new ones report. A worker that
joins them in that time stays until they stop.

**Tests.** `abandoned_shard_takes_over_address_entry.py`, `tests/unit/test_address_exchange.py`.

**Cost.** One log entry per other shard and membership version.
