"""No module of the package imports itself, directly or not, even inside a function."""

import graphlib

import grimp


def test_imports_have_no_cycle():
    graph = grimp.build_graph("caravel", cache_dir=None)
    imports = {name: graph.find_modules_directly_imported_by(name) for name in graph.modules}
    assert "caravel.graph.nodes" in imports["caravel.graph.compiler"]
    # It raises `CycleError`, which lists the modules of the cycle.
    assert len(list(graphlib.TopologicalSorter(imports).static_order())) == len(imports)
