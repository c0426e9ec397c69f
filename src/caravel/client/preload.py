"""Imports what a submission and its result need, which commands that only read a run omit.

That starts the observation of the client's context, so it must precede the user's code.
"""

import caravel.client.results
import caravel.client.submission
import caravel.graph.dask_adapter.collections  # noqa: F401
