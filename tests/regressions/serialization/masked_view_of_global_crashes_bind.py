"""`bind` raises NumPy's `ValueError` if an argument is a masked view of a global that the task reads.

Nothing is written. A later `bind` with another view of that global fails too.
With --control, the masked array is a copy.
"""

from _cases import run_programs

PROGRAMS = {
    "masked_view": """
        import numpy as np
        ELEVATION = np.arange(4.0)
        def get_anomaly(pixels):
            return float(pixels.mean() - ELEVATION.mean())
        masked = np.ma.masked_array(ELEVATION, mask=ELEVATION < 1, copy=IS_CONTROL)
        compare_call("masked view", client, get_anomaly, masked)
        compare_call("matrix view afterwards", client, get_anomaly, np.asmatrix(ELEVATION))
        compare_call("slice afterwards", client, get_anomaly, ELEVATION[1:])
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS)
