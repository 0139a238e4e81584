"""Decides whether a child contract stays within the standing contract that it names."""

from typing import Any

from msgspec.structs import replace

from consentry.contracts.parameters import create_parameters, get_python_value
from consentry.contracts.standing import create_child, get_window_end, get_windows
from consentry.ir.plan import PlanRequest
from consentry.model.errors import InvalidContractError
from consentry.policy.parameter_kinds import keeps_default_kind
from consentry.policy.parameter_uses import is_converted_to_text, is_only_searched, is_used_as_list
from consentry.policy.retyped_flows import has_retyped_flows
from consentry.wire.contract import Contract, is_recipient
from consentry.wire.parameter_limits import ParameterLimits


def is_within_limits(
    computation: PlanRequest, name: str, value: Any, limits: ParameterLimits
) -> bool:
    """Return whether `limits` allow `value` in each way in which the SQL uses `$name`."""
    if None in (value if isinstance(value, list) else [value]) and limits != ParameterLimits():
        return False  # The SQL may take NULL for any value
    return limits.allows_value(
        value,
        is_used_as_list=is_used_as_list(computation, name.lower()),
        is_converted_to_text=is_converted_to_text(computation, name.lower()),
        is_only_searched=is_only_searched(computation, name.lower()),
    )


def verify_child(parent_id: str, parent: Contract, child: Contract) -> None:
    """P1: raise `InvalidContractError` unless the approval of `parent` can cover `child`.

    The caller compares the window with its clock, and the child's plan with its flows.
    """
    # 1. All terms but the values, their user and the validity are the parent's. So are the flows,
    #    except for the casts and result types that the values' types determine.
    if parent.standing is None or parent.parent is not None or child.parent is None:
        raise InvalidContractError(f"contract {parent_id} is not a standing contract")
    is_scheduled = child.parent.is_scheduled
    arguments = child.parameters, child.created_at, child.nonce
    name = f"{parent.requester}/{child.requester_user}"
    may_start_run = not is_scheduled and is_recipient(name, parent.recipients)
    user = child.requester_user if may_start_run else None
    expected_child = create_child(
        parent_id, parent, *arguments, is_scheduled=is_scheduled, user=user
    )
    if child.flows != parent.flows and has_retyped_flows(parent, child):
        expected_child = replace(expected_child, flows=child.flows)
    if child != expected_child:
        raise InvalidContractError(f"the run has other terms than standing contract {parent_id}")
    # 2. The schedule starts the run, or else the parent lets an analyst start it.
    limits = parent.standing.run_parameters
    if not (parent.schedule if is_scheduled else limits):
        missing = "schedule" if is_scheduled else "run_parameters, so only its schedule starts runs"
        raise InvalidContractError(f"the contract has no {missing}")
    # 3. The window is one of the schedule's. An analyst may also use the one before the first.
    expected = {item.name: item for item in parent.parameters}
    if parent.schedule is not None:
        windows, end = get_windows(parent), get_window_end(child)
        first_end = windows.ends.start - (0 if is_scheduled else windows.ends.step)
        if end is None or end not in range(first_end, windows.ends.stop, windows.ends.step):
            raise InvalidContractError("$window_end is not the end of a window of the schedule")
        expected |= {item.name: item for item in create_parameters(windows.get_values(end))}
    # 4. Each other value is the parent's, or within its limits and of its default's kind.
    if [item.name for item in child.parameters] != list(expected):
        raise InvalidContractError("the run has other parameters than its contract")
    for item in child.parameters:
        if item == expected[item.name]:
            continue
        if item.name not in limits:
            raise InvalidContractError(f"parameters.{item.name}: is not among the run_parameters")
        value = get_python_value(item)
        if not is_within_limits(child.computation, item.name, value, limits[item.name]):
            raise InvalidContractError(
                f"parameters.{item.name}: {item.value[:80]} is outside its limits, which allow "
                f"{limits[item.name].describe_values()}"
            )
        default = expected[item.name]
        if not keeps_default_kind(child.computation, item, default, limits[item.name]):
            raise InvalidContractError(
                f"parameters.{item.name}: a value of the type {item.type} could change the result "
                f"that was approved for its default of the type {default.type}. Pass a value of "
                "that type, or submit a contract whose default has this one"
            )
