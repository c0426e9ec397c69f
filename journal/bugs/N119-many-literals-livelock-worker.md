# N119: a wide map over a model of 2,000 arrays never started

**Found by.** A model tester, on 0.4.0.

**Symptom.** The result of a claim had 1,024 specs with 2,000 literal IDs each, and exceeded the frame size. The leader closed the
worker's connection each time.

**Cause.** A result was bounded only by its count of inputs, and an oversized message closed the connection.

**Fix.** A result also stops at 8 MiB of arguments, literal IDs and inline inputs, and the other tasks follow as handles. A single
spec above the frame size fails its run with `GraphTooLargeError`. The reply to a draining worker, which listed all of its
outputs, could reach the same limit, and now lists at most 100,000.

**Tests.** `many_model_arrays_livelock_worker.py`, `test_result_has_handles_for_the_specs_beyond_its_size` and
`test_spec_above_the_frame_size_fails_its_run`.

**Cost.** One more pass over each spec's inputs on the leader. Not measured.
