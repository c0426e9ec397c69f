# Real payloads on separate machines

## The first question

Groups, homes, collectors, speeds, remainders and spread results were each judged on one machine, where 20 workers saturate the 32 cores and the store has three hosts.
Do they hold together where each worker has its own CPU and link and there are many shards, and which delay is the largest then?
A third of the main job's size answers that: 80 worker machines, 9 store machines and 2 client machines.
