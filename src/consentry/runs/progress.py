"""What a driver knows of its unfinished run."""

from collections.abc import Awaitable, Iterable
from dataclasses import dataclass, field
from typing import Literal

from consentry.runs.queue import QueueEntry
from consentry.runtime.environment import Environment
from consentry.runtime.timings import Stopwatch
from consentry.wire.views import RunEvent, RunState, Timings, WaitReason

_STALLS: tuple[WaitReason, ...] = (
    "outage",
    "overload",
    "disk",
    "retry",
    "roster",
    "version",
    "quota",
)


@dataclass(slots=True)
class Progress:
    environment: Environment
    waiting_for: dict[str, WaitReason]
    queue_entry: QueueEntry
    state: RunState = "pending_approval"
    is_contract_approved: bool = False  # By every approver, for an earlier run
    # The members whose latest call failed
    unreachable_members: dict[str, None] = field(default_factory=dict)
    events: dict[tuple[str, str | None], RunEvent] = field(default_factory=dict)
    stopwatch: Stopwatch = field(default_factory=lambda: Stopwatch("approval"))
    escrow_timings: Timings = field(default_factory=dict)  # Of the attempt that gave the result

    async def wait_for_admission(self) -> None:
        if not self.queue_entry.request_admission():
            await self.wait_in_queue(self.queue_entry.wait_for_admission())

    async def wait_in_queue(self, admission: Awaitable[object]) -> None:
        phase, waiting_for = self.stopwatch.phase, self.waiting_for
        self.stopwatch.enter_phase("admission_queue")
        if not any(reason in _STALLS for reason in waiting_for.values()):
            self.waiting_for = {self.environment.member: "queue"}
        await admission
        self.stopwatch.enter_phase(phase)
        self.waiting_for = waiting_for

    def wait_for_approvals(self, members: Iterable[str]) -> None:
        """Keeps the reason that is known for a member, since it is asked again meanwhile."""
        self.waiting_for = {
            name: reason if (reason := self.waiting_for.get(name)) in _STALLS else "approval"
            for name in members
        }

    def get_timings(self) -> Timings:
        timings = self.stopwatch.get_timings()
        if "dispatch" in timings:
            timings["dispatch"] = max(timings["dispatch"] - sum(self.escrow_timings.values()), 0.0)
        if "admission_queue" in timings:
            timings["admission_queue"] += self.escrow_timings.get("admission_queue", 0.0)
        return self.escrow_timings | timings

    def add_event(
        self, name: Literal["approved", "executing", "ready", "refused"], member: str | None = None
    ) -> None:
        self.events.setdefault((name, member), RunEvent(self.environment.get_time(), name, member))
