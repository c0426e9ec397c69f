# N326: a generator's shared array or dict took quadratic time

**Found by.** A model tester. A model wrote the fix.

**Symptom.** 8,000 items with one array of 8 MB took 70 s, and 3 s in 0.4.0.

**Cause.** A regression of N110: each yield compared the array's bytes, and copied a bare dict.

**Fix.** After one equal comparison, the kernel tracks the writes to a large array. A repeated container keeps its copy while its
members have the same addresses.

**Tests.** `test_shared_array_is_not_compared_at_each_yield` and `test_shared_table_is_not_copied_at_each_yield`.

**Cost.** The array's case takes 1 s. A bare dict is still read at each yield: 10,000 keys and 8,000 yields took 5 s on a busy
machine. Without write tracking, which needs Linux 6.7, an array is hashed at each yield.
