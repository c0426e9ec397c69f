# K83: A returned CRS lost its code

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** `CRS.from_epsg(32631)` arrived as `CRS.from_wkt(...)`.
- **Cause:** Only globals had the reducer, which read a cached attribute.
- **Fix:** All picklers have it, and it takes the code from the WKT, so the bytes do not depend on a cache.
- **Tests:** The case K83 of `task_differs_from_direct_call.py`.
- **Cost:** One lookup of the code per CRS. Not measured.
