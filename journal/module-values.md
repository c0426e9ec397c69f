# Shipping module-level values

## Problem

A script set `settings.THRESHOLD = 5` and submitted. Workers ran the module's source again and used
the old value, so the result silently differed from `run_sequential`. The new user's check found it.
The client does not know what the values were right after its own import.

## Options

| Option | Outcome |
|---|---|
| Run the source again in the client and compare | Not built: repeats side effects, and timestamps always differ |
| Record values in an import hook | Not built: misses modules imported before Caravel, and caches differ too |
| Compare with the source's literals | Not built: misses `THRESHOLD = 2 * BASE` |
| Ship all plain globals | Not built: overrides `os.getpid()` and per-run variables, ships `is_initialized` without its state, fills registries twice, and a call log changes the environment at each submission |
| Ship all plain globals except those that a static scan assigns to the process | Chosen |

Unchanged values travel too. That needs no baseline, and it is necessary: a module that ran
`from settings import THRESHOLD` before the assignment must keep the old value.

The exclusion alone would miss `DATA = Path(__file__).parent` followed by `settings.DATA = ...`, so
a write in the code on the submitting stack overrides it.

## Cost

Compiling 30 tasks of a module with 22 globals, median of 500, in three alternating runs on a loaded
machine: 0.21, 0.26 and 0.27 ms before; 0.32, 0.28 and 0.39 ms after. The first compilation, which
scans the code, went from 1.4 to 3.9 ms to 4.7 to 11.5 ms. The cost grows with the shipped globals.

## Remaining limits

The scan matches bare names. It takes a cache that is written only through a local alias for a
setting, and ships it within the size limit. It misses a write to an excluded name from an earlier
notebook cell or a fixture. Changes to objects that are not plain data do not travel.
