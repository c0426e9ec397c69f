# The targets on separate machines

## The questions

One machine holds about 3,000 tasks/s and has no real links, so it cannot answer these.

1. Where does the time go at full size, now that stripes, items, second attempts, suspension and worker subsets are built? (250 worker machines, 24 store machines)
2. Do 1,000 and 4,000 workers hold their rates, with which slowdown and how many messages per task, beside 0.5.0? (The same machines, with 4 and 16 workers each)
3. How long do runs wait when a fifth of the workers, or a third of the store, stop in silence? (The same)
4. Does the brief itself hold: 1,000 workers, 15,000 tasks/s and unscaled payloads? (At most two workers per machine, or the links are the limit)
5. Does a run of 1,000,000 tasks finish, and what does it cost the others?
