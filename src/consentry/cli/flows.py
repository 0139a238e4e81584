"""Prints a contract's flows as a diagram and in words."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from consentry.cli.common import print_line

if TYPE_CHECKING:
    from consentry.wire.views import Flow


def print_flows(
    flows: Sequence["Flow"],
    escrows: Sequence[str],
    recipients: Sequence[str],
    summary: Sequence[str],
) -> None:
    from consentry.client.presentation import draw_flows

    print_line()
    print_line(draw_flows(flows, escrows, recipients), "cyan")
    print_line()
    for sentence in (*(flow.description for flow in flows), *summary):
        # A line break in another member's text must not look like an item of this list.
        print_line("• " + sentence.replace("\n", "\\n"))
    print_line()
