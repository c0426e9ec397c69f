# Real payloads on separate machines

## The first question

Groups, homes, collectors, speeds, remainders and spread results were each judged on one machine, where 20 workers saturate the 32 cores and the store has three hosts.
Do they hold together where each worker has its own CPU and link and there are many shards, and which delay is the largest then?
A third of the main job's size answers that: 80 worker machines, 9 store machines and 2 client machines.

## The second question

In that measurement the groups fell apart, and results were not spread yet. Do groups hold with a higher price for leaving them, is an even stricter one better,
does the exclusion of slow workers pay at this load, and what is left of the saving? The simulator has no steal time and no store links, so it needs the same 91 machines.

## The third question

The slowest runs of that measurement joined 1 GB at 200 to 235 MB/s, on machines whose links carry 400. Is that the reader's windows, its CPU or fresh pages?
One connection fills a link on one machine, so this needs separate ones, but only 10 with data planes alone.

## The question at full size

What is the main job's slowdown now, beside 0.5.0 on the same machines, and where does its time go? Runs of 1,500 tasks, 24 shards with stale loads and
the share of slow machines exist only at full size: 250 worker machines, 24 store machines and 6 client machines.
