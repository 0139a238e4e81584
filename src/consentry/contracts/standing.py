"""A standing contract's windows and limits, and the child contract of each of its runs."""

import datetime
import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from consentry.contracts import validation
from consentry.contracts.parameters import create_parameters, get_python_value
from consentry.ir.plan import Parameter
from consentry.model.conversion import describe_value, suggest_name
from consentry.model.documents import reraise_as
from consentry.model.durations import parse_duration
from consentry.model.errors import InvalidContractError
from consentry.wire.contract import Contract, ContractDraft, Parent, Schedule, StandingTerms
from consentry.wire.parameter_limits import normalize_limits

WINDOW_START, WINDOW_END = WINDOW_NAMES = "window_start", "window_end"
VALID_SECONDS_MAX = 366 * 86400
RUN_COUNT_MAX = 1_000_000
# Ends the message of a refusal that every later run of the standing contract would get too.
PARENT_REFUSAL_SUFFIX = " The standing contract has no further run."
_REQUESTED_RUN_COUNT = 10_000  # What `run_parameters` adds to the default of `max_runs`
_WINDOW_SECONDS_MAX = 10 * VALID_SECONDS_MAX
_EPOCH = datetime.datetime(1970, 1, 1)


@dataclass(frozen=True, slots=True)
class Windows:
    schedule: Schedule
    ends: range  # The Unix time at which each window ends, before the contract expires

    def get_values(self, end: int) -> dict[str, datetime.datetime]:
        time = _EPOCH + datetime.timedelta(seconds=end)
        length = datetime.timedelta(seconds=self.schedule.window_seconds)
        return {WINDOW_START: time - length, WINDOW_END: time}

    def get_latest_end(self, now: float) -> int:
        """Return the end of the window of a run that an analyst starts at `now`."""
        step = self.ends.step
        return min(max(int(now // step) * step, self.ends.start - step), self.ends[-1])


def create_windows(schedule: Schedule, created_at: float, expires_at: float) -> Windows:
    start, step = created_at if schedule.start is None else schedule.start, schedule.every_seconds
    return Windows(schedule, range((int(start // step) + 1) * step, math.ceil(expires_at), step))


def get_windows(contract: Contract) -> Windows:
    assert contract.schedule is not None
    parent = contract.parent or contract
    return create_windows(contract.schedule, parent.created_at, parent.expires_at)


def get_window_end(contract: Contract) -> int | None:
    """Return the Unix time in the `$window_end` of a scheduled contract or of its child."""
    if contract.schedule is not None:
        value = get_values(contract).get(WINDOW_END)
        if isinstance(value, datetime.datetime) and value.tzinfo is None:
            return int((value - _EPOCH).total_seconds())
    return None


def get_values(contract: Contract) -> dict[str, Any]:
    return {item.name: get_python_value(item) for item in contract.parameters}


def create_terms(draft: ContractDraft) -> StandingTerms | None:
    """Return the validated terms of `draft`, or None unless it is a standing contract."""
    if draft.schedule is None and not draft.run_parameters:
        return None
    schedule = None
    if draft.schedule is not None:
        every, window = draft.schedule.every, draft.schedule.window or draft.schedule.every
        seconds = _parse_seconds("schedule.every", every), _parse_seconds("schedule.window", window)
        schedule = Schedule(*seconds, _parse_start(draft.schedule.start))
        if bound := [name for name in draft.parameters if name.lower() in WINDOW_NAMES]:
            raise InvalidContractError(f"parameters.{bound[0]}: the schedule binds this parameter")
    limits = {
        name: normalize_limits(f"run_parameters.{name[:80]}", item)
        for name, item in sorted(draft.run_parameters.items())
    }
    terms = StandingTerms(schedule, limits)
    _check_terms(terms, draft.parameters)
    return terms


def count_default_runs(terms: StandingTerms | None, created_at: float, expires_at: float) -> int:
    if terms is None:
        return 1
    windows = terms.schedule and create_windows(terms.schedule, created_at, expires_at)
    count = (len(windows.ends) if windows else 0) + _REQUESTED_RUN_COUNT * bool(
        terms.run_parameters
    )
    return min(max(count, 1), RUN_COUNT_MAX)


def validate_standing(contract: Contract) -> None:
    """Check the terms of a standing contract. `policy.children` checks a child against them."""
    if (terms := contract.standing) is None:
        if contract.parent is not None:
            raise InvalidContractError("parent: requires the terms of that standing contract")
        return
    values = get_values(contract)
    if terms.schedule is not None:
        values = {name: value for name, value in values.items() if name not in WINDOW_NAMES}
    _check_terms(terms, values)
    if terms.schedule is not None and contract.parent is None:
        windows = get_windows(contract)
        if not windows.ends:
            raise InvalidContractError(
                "schedule: no window ends before the contract expires; increase valid_for"
            )
        first = create_parameters(windows.get_values(windows.ends.start))
        if not set(first) <= set(contract.parameters):
            raise InvalidContractError("parameters: do not have the schedule's first window")


def create_child(
    parent_id: str,
    parent: Contract,
    parameters: tuple[Parameter, ...],
    created_at: float,
    nonce: str,
    *,
    is_scheduled: bool,
    user: str | None = None,
) -> Contract:
    """Return the contract of one run. Like any ordinary one, it is valid for at most 30 days.

    `user` has started the run, and so has chosen its values. The default is the parent's user.
    """
    types = tuple((item.name, item.type) for item in parameters)
    return replace(
        parent,
        parent=Parent(
            parent_id, parent.max_runs, parent.created_at, parent.expires_at, is_scheduled
        ),
        computation=replace(parent.computation, parameter_types=types),
        requester_user=user or parent.requester_user,
        parameters=parameters,
        max_runs=1,
        created_at=created_at,
        expires_at=min(parent.expires_at, created_at + validation.DURATION_SECONDS_MAX),
        nonce=nonce,
    )


def _check_terms(terms: StandingTerms, values: Mapping[str, Any]) -> None:
    if (schedule := terms.schedule) is not None:
        validation.check_range("schedule.every", schedule.every_seconds, VALID_SECONDS_MAX)
        validation.check_range("schedule.window", schedule.window_seconds, _WINDOW_SECONDS_MAX)
        if schedule.start is not None and not 0 <= schedule.start < 2**35:
            raise InvalidContractError("schedule.start: expected a time from 1970 to 3000")
    for name, limits in terms.run_parameters.items():
        path = f"run_parameters.{name[:80]}"
        if name not in values:
            raise InvalidContractError(
                f"{path}: needs a default value under `parameters`; {suggest_name(name, values)}"
            )
        if normalize_limits(path, limits) != limits:
            raise InvalidContractError(f"{path}: the limits are not in canonical form")
        if not limits.allows_value(values[name]):
            raise InvalidContractError(f"parameters.{name}: is outside its limits in {path}")


def _parse_seconds(path: str, text: str) -> int:
    with reraise_as(InvalidContractError, path):
        if (seconds := parse_duration(text)) < 1 or not seconds.is_integer():
            raise InvalidContractError(f"expected at least 1s, in whole seconds, got {text!r}")
    return int(seconds)


def _parse_start(value: object) -> float | None:
    if value is None:
        return None
    text = value.isoformat() if isinstance(value, datetime.date) else value
    try:
        time = datetime.datetime.fromisoformat(text)  # type: ignore[arg-type]
    except (TypeError, ValueError):
        raise InvalidContractError(
            f"schedule.start: expected a time such as 2027-01-31T08:00, got {describe_value(value)}"
        ) from None
    return (time if time.tzinfo else time.replace(tzinfo=datetime.UTC)).timestamp()
