"""The commands for the schedules of standing contracts."""

from typing import TYPE_CHECKING

import click

from consentry.cli.common import (
    Group,
    connect,
    format_time,
    limit_option,
    print_line,
    print_result,
    print_table,
)

if TYPE_CHECKING:
    from consentry.wire.views import ScheduleInfo


@click.group(cls=Group)
def schedule() -> None:
    """List and stop the schedules of standing contracts."""


@schedule.command("list")
@limit_option
def list_schedules(limit: int) -> None:
    """List your schedules, or as an officer or auditor the member's, newest first."""
    items = connect().list_schedules(limit)
    headers = ("Contract", "Every", "State", "Runs", "Next window ends", "Requester", "Title")
    print_result(items, lambda: print_table(headers, map(_create_row, items)))


@schedule.command()
@click.argument("contract_id")
def stop(contract_id: str) -> None:
    """Fire no further window of CONTRACT_ID. Runs of windows that have ended continue."""
    item = connect().stop_schedule(contract_id)
    text = f"The schedule has ended after {item.run_count:,} run(s): {item.message}"
    print_result(item, lambda: print_line(text))


def _create_row(item: "ScheduleInfo") -> tuple[str, ...]:
    from consentry.model.durations import format_duration

    return (
        item.contract_id[:12],
        format_duration(item.every_seconds),
        f"{item.state}: {item.message}" if item.message else item.state,
        f"{item.run_count:,}",
        "" if item.next_window_end is None else format_time(item.next_window_end),
        item.requester,
        item.title,
    )
