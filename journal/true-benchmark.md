# A benchmark that the stand-in tasks cannot flatter

## The question for separate machines

Does `benchmarks.scale_out` start, measure and end by itself on separate machines, how long does it take around the arrivals,
and how much does the CPU probe vary between machines? Ten machines of 4 cores answer that.
