"""Whether this process refuses the values of which 0.5.0 sent a copy that could be wrong."""


class CopyPolicy:
    is_refusing = True  # False in the executors of runs that 0.5.0 or an earlier release saved.


copy_policy = CopyPolicy()
