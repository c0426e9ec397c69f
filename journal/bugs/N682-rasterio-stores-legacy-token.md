# N682: `rasterio.Env` stored the shell's `AWS_SECURITY_TOKEN`

- **Found by:** a model tester, as a lead. A model confirmed and fixed it. It is a form of N161.
- **Symptom:** A submission inside `rasterio.Env()` stored the token on the replicas' disks.
- **Cause:** A GDAL option was withheld only if a private variable had its name. botocore also reads this former name of `AWS_SESSION_TOKEN`, and rasterio sets the option under the current one.
- **Fix:** That option is also withheld if it equals a private `AWS_SECURITY_TOKEN`, unless a sent `AWS_SESSION_TOKEN` has the same value. rasterio's other sessions keep their variables' names.
- **Test:** `test_rasterio_does_not_send_the_legacy_token_variable` and `test_session_token_that_is_sent_may_equal_the_legacy_variable`.
- **Cost:** A program that relied on the leak must pass the variable.
