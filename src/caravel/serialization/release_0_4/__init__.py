"""The output picklers of Caravel 0.2 to 0.4, with which a restore reproduces a committed digest.

They override what has changed since, bugs included. No change, here or in the current picklers that
they extend, may alter their bytes: `tests/unit/test_earlier_digests.py` pins those.
"""
