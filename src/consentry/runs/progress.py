"""What a driver knows of its unfinished run."""

from dataclasses import dataclass, field
from typing import Literal

from consentry.model.environment import Environment
from consentry.model.views import RunEvent, RunState
from consentry.runs.window import WindowEntry


@dataclass(slots=True)
class Progress:
    environment: Environment
    waiting_for: dict[str, None]
    window_entry: WindowEntry
    state: RunState = "pending_approval"
    # The members whose latest call failed
    unreachable_members: dict[str, None] = field(default_factory=dict)
    events: dict[tuple[str, str | None], RunEvent] = field(default_factory=dict)

    def add_event(
        self, name: Literal["approved", "executing", "ready", "refused"], member: str | None = None
    ) -> None:
        self.events.setdefault((name, member), RunEvent(self.environment.get_time(), name, member))
