# Byte-stable serialization

## Problem

A recomputed output must match its committed digest. Pickle records things that are not part of a
value: which equal strings are one object, set order (in Python 3.11 the hash of `None` is an
address, whatever the hash seed), whether an array is writable, and uninitialized padding.

## Options

`experiments/byte-stable-serialization/compare_picklers.py` builds 300 generated values twice, with
different histories, and compares the bytes. Timings are from a loaded machine and are rough. The
first two options keep arrays in band, which explains their array times.

| Pickler | Unstable | 20 levels of shared lists | int | Small dict | 8 MB array | 10,000 tuples |
|---|---|---|---|---|---|---|
| cloudpickle | 165 | 139 B | 3.4 µs | 3.5 µs | 7.7 ms | 1.5 ms |
| No memo (`fast`) | 89 | 9.4 MB | 2.8 µs | 3.1 µs | 7.9 ms | 0.7 ms |
| Canonical (chosen) | 0 | 142 B | 0.7 µs | 6.5 µs | 22 µs | 26 ms |

Dropping the memo is exponential on shared values, cannot pickle cycles and splits shared mutable
objects, which changes results. It also raised `KeyError` inside CPython on a value with many
frozensets.

The canonical pickler keeps the C pickler and its memo. Its `persistent_id` replaces each immutable
object with one representative of its value, and sorts sets. The price is a Python call for each
object: over 2 µs for each small tuple. Arrays and bytes, the usual large outputs, do not pay it.

## Deliberately not normalized

Data under a mask, Fortran order and the sharing of mutable objects are visible to successors.
Changing them could give a wrong answer, where an unstable digest gives a clear failure.

## Bugs found

- The cross-process property test found that a repeated `longdouble` scalar depended on identity.
- Review found that interning hashed every byte of a large `bytes` object. The key is now the length
  and a prefix, with the full hash only on a collision.
