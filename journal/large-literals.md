# Large literals

The mean of a 381 MiB array in memory took about twice its limit after [the earlier changes](equal-inputs.md#381-mib-of-literals).
