"""Print the mean CPU time in which a client compiles a run of the main job."""

import time

from benchmarks.workloads.arrivals import generate_arrivals
from benchmarks.workloads.shapes import list_sinks
from caravel.graph.compiler import compile_keyed_graph

times_s = []
for arrival in generate_arrivals(812, 3750, 15, 1.0, mix_name="caldera", max_run_size=1500):
    workflow = arrival.build_workflow()
    keys = list(graph := workflow.build_graph())
    output_keys = [keys[index] for index in list_sinks(workflow.shape)]
    start_time = time.process_time()
    compiled = compile_keyed_graph(graph, output_keys)
    times_s.append(time.process_time() - start_time)
print(f"first={times_s[0]:.3f} mean={sum(times_s[1:]) / len(times_s[1:]):.4f}")
print(f"stored_blob_count={len(compiled.stored_blobs)}")
