# known-issue: K31
"""K31: a path is hashed from text that a node's label was formatted into, and is not refused.

With --control, the label is concatenated.
"""

from _cases import run_programs

PROGRAM = """
    import hashlib
    def build_path(name):
        text = "scenes/" + str(name) if IS_CONTROL else "scenes/%s" % (name,)
        return hashlib.sha256(text.encode()).hexdigest()[:8] + ".tif"
    def submit_path(name):
        return client.submit(caravel.task(lambda path: path).bind(build_path(name))).result(TIMEOUT_S)
    got = get_call_outcome(lambda: submit_path(caravel.task(lambda: "scene-17").bind()))
    report_case("K31 formatted and then hashed", build_path("scene-17"), got)
"""

run_programs({"K31": PROGRAM})
