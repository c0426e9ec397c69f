# requires: CARAVEL_040_PYTHON
# marks: slow
# case: --small
# case: --large
# case: --late known-issue: N97
"""A task cannot load the `get_output` of a 0.4.0 run that has a local module's function (REU6).

--large: the output has more bytes than `get_output` searches in whole.
--late: also, its pickle names the function only after 2 MB of text.
"""

import sys

from _support import report_outcome
from _upgrade import run_across_upgrade

PROGRAM = """
import functools, pathlib, sys
import caravel

pathlib.Path("scaling.py").write_text("GAIN = 2\\ndef scale_value(value): return value * GAIN")
import scaling

def fit_model(size, text_size):
    return [str(i) * 100 for i in range(text_size // 400)], functools.partial(scaling.scale_value, 3), bytes(size)
def apply_models(models): return [model() for _, model, _ in models]

client = caravel.connect()
if sys.argv[1] == "before":
    size = 1 << 20 if "--small" in sys.argv else 70 << 20
    run = client.submit([caravel.task(fit_model).bind(size, 2_000_000 * ("--late" in sys.argv))])
    run.wait(90)
    pathlib.Path("run_id").write_text(run.id)
else:
    models = client.get_run(pathlib.Path("run_id").read_text()).get_output()
    try:
        print(client.submit(caravel.task(apply_models, retries=0).bind(models)).result(90))
    except caravel.RunFailedError as error:
        print(str(error).splitlines()[0][:400])
"""

if __name__ == "__main__":
    got = run_across_upgrade(PROGRAM, *sys.argv[1:])
    sys.exit(report_outcome("[6]", got, got == "[6]"))
