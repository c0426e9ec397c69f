# Second sources

## The question for separate machines

On one machine, a single connection fills a capped link. On the separate machines of the main job, one pair reached under half of a link, and the last of
15 readers of 20 MB started after up to 1.15 s. Only such machines can answer two questions, and 16 of them suffice:

1. How much does a second source shorten a broadcast, beside joins and single fetches at the mix's sizes?
2. Does the measured link rate settle near one pair's rate, so that a join reads from too few holders at once?
