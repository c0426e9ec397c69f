# N450: A cache miss pickled every global dataframe

- **Found by:** A model tester.
- **Symptom:** 80 misses beside a dataframe of 300,000 strings took 27 s of CPU time. 0.4.0 took under 0.5 s.
- **Cause:** N54's fix compared library objects by their pickles, around each of a function's first eight misses.
- **Fix:** As for N440: that comparison enters no library's object.
- **Tests:** `cache_miss_copies_all_globals.py`.
- **Cost:** Each of those misses still makes one pass over the user's containers and instances, so 30,000 global dicts remain slower than in
  0.4.0. Not measured again.
