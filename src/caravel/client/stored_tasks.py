"""Downloads the definitions, code and literals of a saved run's tasks."""

import asyncio
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from caravel.client.deadline import Deadline
from caravel.client.router import ShardRouter
from caravel.protocol.identifiers import BlobId, RunId, get_shard_index, redact_blob_id
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.run_data_limits import MAX_PAGE_TASK_COUNT
from caravel.protocol.run_data_messages import ReadTasks, TaskDefinition, TaskDefinitions


class StoredTasks:
    def __init__(self, router: ShardRouter, run_id: RunId, deadline: Deadline) -> None:
        self.run_id = run_id
        self.tasks: dict[int, TaskDefinition] = {}
        self.templates: dict[int, TaskTemplate] = {}
        self.blobs: dict[BlobId, bytes] = {}
        self.read_tokens: dict[BlobId, bytes] = {}
        self.seed_block_index = 0
        self._router = router
        self._deadline = deadline

    async def read_tasks(self, task_indices: Sequence[int]) -> None:
        while task_indices:
            page: TaskDefinitions = await self._router.call(
                get_shard_index(self.run_id),
                ReadTasks(self.run_id, list(task_indices[:MAX_PAGE_TASK_COUNT])),
                TaskDefinitions,
                self._deadline.remaining_s,
            )
            self.tasks.update((task.index, task) for task in page.tasks)
            self.templates |= page.templates
            self.blobs |= page.inline_blobs
            self.read_tokens |= page.read_tokens
            self.seed_block_index = max(self.seed_block_index, page.seed_block_index)
            task_indices = task_indices[len(page.tasks) :]

    def resolve_redacted_ids(self, known_ids: Iterable[BlobId]) -> None:
        """In another user's run, replace the names that stand for `known_ids`."""
        blob_ids = {redact_blob_id(blob_id): blob_id for blob_id in known_ids}
        for task in self.tasks.values():
            task.literal_blob_ids = [blob_ids.get(name, name) for name in task.literal_blob_ids]
        for index, template in self.templates.items():
            function_id, environment_id = template.function_blob_id, template.environment_blob_id
            self.templates[index] = replace(
                template,
                function_blob_id=blob_ids.get(function_id, function_id),
                environment_blob_id=environment_id and blob_ids.get(environment_id, environment_id),
            )

    async def read_blobs(self, blob_ids: Iterable[BlobId | None]) -> bool:
        """Return whether any of `blob_ids` was missing, and readable by this user."""

        async def read_blob(blob_id: BlobId) -> None:
            self.blobs[blob_id] = bytes(
                await self._router.blob_client.read_blob(
                    self.run_id,
                    blob_id,
                    self._deadline.remaining_s,
                    read_token=self.read_tokens[blob_id],
                )
            )

        missing_ids = (self.read_tokens.keys() & blob_ids) - self.blobs.keys()
        async with self._router.interrupt_on_deletion(self.run_id):
            await asyncio.gather(*map(read_blob, missing_ids))
        return bool(missing_ids)
