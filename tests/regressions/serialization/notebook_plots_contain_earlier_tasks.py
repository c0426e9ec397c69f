"""`plt.show()` closes the figure in a notebook but not in a task.

Each saved plot therefore has the lines of the executor's earlier tasks, also of earlier runs.
The control calls `plt.close()` too.
"""

from _notebook import compare_notebook
from _support import IS_CONTROL, exit_with_verdict

CELL = f"""
import pathlib
import matplotlib.pyplot as plt

def save_plot(index):
    plt.plot([0, index], gid=f"tile-{{index}}")
    plt.savefig(f"{{index}}.svg")
    plt.show()
    {"plt.close()" if IS_CONTROL else ""}

for index in range(4):
    run_task(save_plot, index)
print([pathlib.Path(f"{{index}}.svg").read_text().count('id="tile-') for index in range(4)])
"""
exit_with_verdict(*compare_notebook([CELL]))
