"""The expression that replaces a dataframe's shuffle through a local disk."""

import itertools
from typing import Any

from dask._task_spec import Alias
from dask.dataframe.dask_expr._shuffle import SimpleShuffle

from caravel.graph.dask_adapter.editing import Graph
from caravel.graph.dask_adapter.exchanges import Exchange
from caravel.graph.dask_adapter.frame_pieces import merge_frames, split_frame


class ExchangeShuffle(SimpleShuffle):
    """Like `DiskShuffle`, it keeps the index whatever `ignore_index` is."""

    def _layer(self) -> Graph:
        graph: Graph = {}
        numbers, meta, column = itertools.count(), self.frame._meta, self.partitioning_index

        def create_key(name: str) -> Any:
            return f"{name}-{self._name.rpartition('-')[2]}", next(numbers)

        column = column if isinstance(column, str) else column[0]
        split = split_frame, meta, column, self.npartitions_out
        exchange = Exchange(graph, create_key, split, (merge_frames, meta))
        output_keys = {
            partition: ("shuffled", self._name, partition) for partition in self._partitions
        }
        exchange.add_tasks(self.frame.__dask_keys__(), output_keys)
        for index, partition in enumerate(self._partitions):  # They may repeat.
            graph[self._name, index] = Alias((self._name, index), output_keys[partition])
        return graph
