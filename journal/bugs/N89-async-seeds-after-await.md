# N89: The asyncio client drew its seeds after an `await`

- **Found by:** A model tester.
- **Symptom:** Coroutines that seeded `random` before `submit` got each other's numbers.
- **Cause:** The seeds were drawn just before the request.
- **Fix:** They are drawn before the first `await`.
- **Tests:** `async_submit_draws_seeds_after_it_yields.py`.
- **Cost:** A submission that fails to compile also advances the generators.
