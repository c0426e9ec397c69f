# shared-cluster: 2
"""A task changes a global instance and returns it. Readers get the instance from before the change.

The content digest is equal for any two sentinels, and for two classes of one name.
With `--control`, the task also changes a number.
"""

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90

PENDING, DONE = object(), object()


def create_decoder_class(scale):
    class Decoder:
        def decode(self, value):
            return value * scale

    return Decoder


class Job:
    def __init__(self):
        self.state = PENDING
        self.decoder_class = create_decoder_class(1)
        self.revision = 0


JOB = Job()


@caravel.task
def finish_job():
    JOB.state = DONE
    JOB.revision += IS_CONTROL
    return JOB


@caravel.task
def describe_job(job):
    return "done" if job.state is DONE else "pending", isinstance(job, type(JOB))


@caravel.task
def calibrate_job():
    JOB.decoder_class = create_decoder_class(10)
    JOB.revision += IS_CONTROL
    return JOB


if __name__ == "__main__":
    with start_value_cluster() as cluster, cluster.connect() as client:
        node = describe_job.bind(finish_job.bind())
        state = describe_outcome(lambda: client.submit(node).result(TIMEOUT_S)[0])
        job = client.submit(calibrate_job.bind()).result(TIMEOUT_S)
    exit_with_verdict(("done", 20), (state, job.decoder_class().decode(2)))
