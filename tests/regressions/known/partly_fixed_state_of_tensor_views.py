# known-issue: N188
# requires: CARAVEL_TORCH_TESTS
# marks: slow
"""N188: an argument that is a view of a global tensor becomes a copy, without an error.

With --control, the task writes to a view that is also a global.
"""

from _support import run_programs

PROGRAMS = {
    "N188": """
        import torch
        IMAGE = torch.zeros(3, 4)
        RED_BAND = IMAGE[0]
        def fill_band(band):
            (RED_BAND if IS_CONTROL else band).add_(1)
            return IMAGE.sum().item()
        compare_call("N188 argument and global", client, fill_band, IMAGE[0])
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS, slots=1)
