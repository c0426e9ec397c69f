"""Repeats `caravel shard`, whose timeout of 2 s a replica on a busy machine can exceed."""

TIMEOUT_MESSAGE = "no answer before the timeout"
MAX_ATTEMPT_COUNT = 3


def repeat_after_timeout(run_probe):
    """Return the first result without a timeout. A replica that hangs has one in each attempt."""
    for _ in range(MAX_ATTEMPT_COUNT):
        if TIMEOUT_MESSAGE not in str(result := run_probe()):
            break
    return result
