# N256: a masked mosaic failed its run after a worker crash

**Found by.** A model tester. 0.4.0 has the bug too.

**Symptom.** An output from `numpy.ma.masked_all` gave `DigestMismatch` when it was recomputed.

**Cause.** The bytes below its mask are uninitialized, and every NumPy type counted as verified.

**Fix.** A masked array is an unverified type, so it is stored until its run completes. Zeroing those bytes would change `.data`,
which often holds a raster's nodata value.

**Tests.** `masked_mosaic_fails_after_crash.py`.

**Cost.** Each intermediate masked array is uploaded while the store has room. Not measured.
