# Transfers to and from a bucket

**Problem.** Read from the code, and then measured with `benchmarks.delayed_bucket`: each upload opened a connection, a large result was one request,
one 503 diverted a worker's uploads for up to an hour, a stalled GET cost 15 s, each read listed the bucket, and all replicas repeated each deletion.

**Setup.** SeaweedFS, a proxy, three replicas and four workers on three shared cores, at a fifth of production's sizes and rates: links of 60 MB/s, and
18 MB/s per connection, for the 90 MB/s that we assume of S3. The kernel had no `netem`, so the proxy adds the 30 ms. No real S3 service and no TLS to the bucket were measured.

## Results

Three alternating rounds, in seconds. Requests are for two maps and two large results.

| | Before | After | Store disks | Limit |
|---|---|---|---|---|
| One result of 120 MB | 7.11, 7.11, 7.13 | 2.66, 2.67, 2.84 | 2.26, 2.22, 2.13 | 2.0 |
| Reading it | 4.11, 4.45, 4.38 | 2.77, 3.02, 2.89 | 3.90, 2.13, 3.53 | 2.0 |
| A map of 200 MB in 128 tiles | 2.09, 2.25, 2.35 | 2.22, 2.27, 2.45 | 2.90, 3.63, 3.73 | 0.83; 2.2 with disks |
| Reading it | 2.18, 2.23, 2.34 | 2.10, 2.12, 2.00 | 2.79, 1.95, 1.98 | 1.1 |
| 2.6 MB alone | 0.27, 0.27, 0.27 | 0.21, 0.20, 0.21 | 0.11, 0.12, 0.17 | 0.04 |
| 2.6 MB beside the map | 0.27, 1.70, 0.31 | 0.28, 0.44, 0.58 | 0.16, 0.24, 0.29 | |
| Connections | 320 | 106-120 | | |
| LIST requests | 730-977 | 263-265, one per deletion | | |
| Reading the map, with 0.3% of the requests stalled and 1% refused | 15.8, 16.7 | Median 2.3, slowest of four 2.4 | | |

**The map did not gain.** It was 1 to 6% slower. We take the three cores for its limit, but did not profile it. On links of 15 MB/s, in one run beside two other
benchmarks, it took 4.95 s against a limit of 3.3 s, and its read 6.2 s against 4.4 s. Whether it fills links of 300 MB/s needs separate machines.

## Decisions

The changes were measured together. The last column is the row above that only that change affects.

| Change | Alternatives | Gain |
|---|---|---|
| urllib3 pools connections and repeats 429, 500 and 503 | aiohttp cancels cleanly, but adds seven packages to every worker, and hashes and encrypts on its event loop. obstore cannot send `Content-MD5`. | 0.06 s per small result |
| Multipart uploads to signed URLs. botocore signs them, since obstore signs no query parameters. | A library's transfer manager needs the access key on workers. Several objects per blob would change the stored format. | 7.1 to 2.7 s |
| A window of 32 ranges instead of 8 | Reading ahead on the replica needs a cache. | 4.3 to 2.9 s |
| A writer tells one replica the key, which tells the others | A listing at each commit costs three requests. A key in the log would also spare the first read after a restart, but grows each commit. | No LIST per read |
| One replica deletes, by index, and the others poll its swept epoch | Leadership is not known in the blob process, and a leader can lack access to the bucket. | A third of the listings |
| A late request is sent again, while the first continues | A short timeout fails every request on a slow bucket (N12, N242). | 16 to 2.3 s |

A replica's own multipart uploads use the same code. That removed its second checksum class and its timeout of 5 minutes for repeats.

## What failed

- **Cancelled repeats leaked objects.** After an outage, two abandoned PUT requests took effect after their blob's deletion. The outage test found it. A cancelled
  request that succeeds now deletes its own key. One that never gets an answer is still left to the daily scan.
- **Lateness by the median duration.** In a burst of 16 requests each takes 16 times as long, so a stalled one waited for seconds after the others had ended: one map
  took 6.0 s. Each request is now charged its share of the time.
- **Sixteen requests for one run** left a small result behind the map's queue: 1.9 s. A run now takes eight.
- **A repeat to the same key** was rejected: a late, damaged request could replace a verified object on a service that ignores `Content-MD5`. Parts may repeat, since the completion names their ETags.
