# N870: A schedule with a wildcard loses times after a change of half an hour

**Found by.** A comparison of `compute_next_time` with a test of every minute, for 8 expressions in the four days around each change of 2027, in 7 zones.
Berlin, Denver, Santiago, Havana, Cairo and Troll had no difference.

**Symptom.** In `Australia/Lord_Howe`, a schedule whose minute or hour starts with `*` loses up to three of those expressions' times after each change. They are not
listed as missed. Fixed times, such as `15 2 * * *`, are right.

**Cause.** cronsim 2.9 advances by 3,600 s from a whole hour, or by a computed number of minutes. Across that change it arrives at minute 30 of the expected hour.

**Still open.** No other zone changes by a fraction of an hour today. A fix would start a second search at the instant of the change, or belongs in cronsim.

**Test.** `test_wildcard_schedule_after_a_change_of_half_an_hour` in `tests/unit/test_schedules.py`.
