# N601: one status 400 turns off the conditional PUT of Zarr chunks

- **Found by:** a model tester. It comes from the fix of K38. In this scenario, 0.4.0 retries the task and keeps both writes.
- **Symptom:** A stalled upload gets S3's `400 RequestTimeout`. The writer then puts its stale chunk without a condition, and erases another run's completed write.
- **Cause:** `ConditionalStore` took each status 400 as a server without conditional PUTs.
- **Fix:** A plain PUT follows only status 501, a status 400 whose response says "not implemented" or "unsupported" or names the header, or five responses with status 412 to one version that each new read confirms. The chunk is read again first, and a change repeats the write. The fallback holds for that one PUT, not for the process. Status 404 or 409 repeats the conditional PUT after a delay, and is raised at the tenth time for one version. The read through s3fs passes `req_kw`, for `requester_pays`.
- **Tests:** `tests/regressions/serialization/transient_400_disables_conditional_put.py` and `tests/integration/test_dask_bucket_errors.py`. The s3fs cases need that package, which conflicts with the pinned botocore; they passed with s3fs 2027.1.0. `requester_pays` was not tested.
- **Cost:** On a server without conditional PUTs, each write of a part of a chunk has one rejected PUT and one more GET, or five of each with status 412. The time was not measured. A server that rejects the header with an unspecific status 400 fails the write.
