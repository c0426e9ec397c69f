"""Makes workers copy outputs that are costly to recompute. compare.py puts this on PYTHONPATH.

After the commit, a neighbor fetches the output and becomes its recorded holder, as in a drain. The
producer keeps its copy for local successors until the run ends.
"""

import collections
import os
import random

MIN_RECOMPUTATION_S = 0.5


def install_background_copies():
    from caravel.protocol.peer_messages import HandOver

    from caravel.protocol.tasks import OutputReference
    from caravel.worker.scheduling.placement import Placer

    accept_result = Placer.accept_result
    # The execution time that the loss of this worker would repeat, by (run_id, task_index).
    costs_s = collections.Counter()

    def accept_result_and_copy(placer, task, result):
        spec, output = task.spec, task.output
        if output and not (output.inline_data or spec.is_durable or spec.expected_digest):
            cost_s = output.duration_s
            cost_s += sum(costs_s[spec.run_id, item.task_index] for item in spec.inputs)
            if cost_s < MIN_RECOMPUTATION_S or not placer._neighbors:
                costs_s[spec.run_id, spec.task_index] = cost_s
            else:
                reference = OutputReference(
                    spec.task_index, output.digest, output.size, placer._worker_id, 0, None, False
                )
                peer_id = random.choice(placer._neighbors)
                placer._host.send_to_peer(peer_id, HandOver(spec.run_id, [reference]))
        accept_result(placer, task, result)

    Placer.accept_result = accept_result_and_copy


if "CARAVEL_BACKGROUND_COPIES" in os.environ:  # Executors do not inherit this variable.
    install_background_copies()
