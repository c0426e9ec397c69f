# Wider windows and direct copies

## The question

The simulator matches the machines' fetch time only with two thirds of their link rate, and at the full rate Seismology's slowdown would be a quarter lower.
Do the transfer windows cause that, in the mix itself? And do two direct copies of a result save it sooner than a relay?
Both depend on each machine having its own CPU and link, with the host's delays. 20 worker machines, four store machines and two client machines answer that.
