"""The quotas and the teams, as one shard has logged them."""

from collections.abc import Iterable

import msgspec
from xxhash import xxh3_64_intdigest

from caravel.protocol.plan import TaskTemplate
from caravel.protocol.quotas import MAX_QUOTA_SLOT_COUNT, Quota, UpdateQuotas


class QuotaTable:
    def __init__(self, content: UpdateQuotas | None = None) -> None:
        self.quotas: dict[str, Quota] = {}
        self.teams: dict[str, str] = {}  # By user.
        self.digest = 0  # Of the content, in any order. It is 0 for an empty table.
        self.apply_update(content or UpdateQuotas())

    def apply_update(self, update: UpdateQuotas) -> None:
        for quota in update.quotas:
            if previous := self.quotas.pop(quota.name, None):
                self._toggle_digest(previous)
            if quota != Quota(quota.name):
                self.quotas[quota.name] = quota
                self._toggle_digest(quota)
        for user, team in update.teams.items():
            if previous_team := self.teams.pop(user, None):
                self._toggle_digest((user, previous_team))
            if team:
                self.teams[user] = team
                self._toggle_digest((user, team))

    def _toggle_digest(self, entry: Quota | tuple[str, str]) -> None:
        self.digest ^= xxh3_64_intdigest(msgspec.msgpack.encode(entry))

    def export_content(self) -> UpdateQuotas:
        return UpdateQuotas(list(self.quotas.values()), dict(self.teams))

    def compute_difference(self, content: UpdateQuotas) -> UpdateQuotas:
        """Return the update that gives this table exactly `content`."""
        quotas = {name: Quota(name) for name in self.quotas} | {x.name: x for x in content.quotas}
        teams = dict.fromkeys(self.teams, "") | content.teams
        return UpdateQuotas(
            [quota for name, quota in quotas.items() if quota != self.quotas.get(name)],
            {user: team for user, team in teams.items() if team != self.teams.get(user)},
        )

    def find_quotas(self, user: str) -> list[Quota]:
        """Return the user's own quota, then that of their team."""
        names = dict.fromkeys((user, self.teams.get(user, user)))
        return [self.quotas[name] for name in names if name in self.quotas]

    def find_slot_limits(self, user: str) -> dict[str, int]:
        return {quota.name: quota.max_slots for quota in self.find_quotas(user) if quota.max_slots}

    def find_excluding_quota(self, user: str, pool: str) -> Quota | None:
        return next((x for x in self.find_quotas(user) if x.pools and pool not in x.pools), None)

    def compute_max_slots(self, user: str, pool: str, templates: Iterable[TaskTemplate]) -> int:
        """Return `RunSummary.max_slots` for a run of `user` in `pool`."""
        if limits := self.find_slot_limits(user):
            return min(limits.values())
        pools = {item.pool or pool for item in templates} if self.find_quotas(user) else ()
        is_excluded = any(self.find_excluding_quota(user, item) for item in pools)
        return MAX_QUOTA_SLOT_COUNT if is_excluded else 0

    def describe_violation(
        self, user: str, run_pool: str, templates: Iterable[TaskTemplate]
    ) -> str | None:
        """Return why a task of `templates` is not allowed, or None."""
        limits = self.find_slot_limits(user)
        for template in templates if self.find_quotas(user) else ():
            pool, cpus = template.pool or run_pool, template.cpu_count
            if quota := self.find_excluding_quota(user, pool):
                return (
                    f"{template.name} needs {pool=}, but the quota of {quota.name!r} allows only "
                    f"pools={quota.pools}; correct `pool`, or ask an admin"
                )
            for name, max_slots in limits.items():
                if cpus > max_slots:
                    return (
                        f"{template.name} needs {cpus=}, but the quota of {name!r} has "
                        f"{max_slots=}; lower `cpus`, or ask an admin"
                    )
        return None
