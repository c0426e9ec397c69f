import datetime

import pytest

import caravel


def test_wrong_argument_types_raise_caravel_errors(cluster, client):
    node = caravel.task(abs).bind(1)
    cyclic_outputs = [node]
    cyclic_outputs.append(cyclic_outputs)
    with pytest.raises(caravel.GraphError, match="contains itself"):
        client.submit(cyclic_outputs)
    with pytest.raises(caravel.GraphError, match="iterable of nodes"):
        caravel.reduce(sum, node)
    with pytest.raises(caravel.ConfigurationError, match="path, not LocalCluster"):
        caravel.connect(cluster)
    with pytest.raises(caravel.InvalidArgumentError, match="Unix time"):
        client.list_runs(submitted_before=datetime.datetime.now())
