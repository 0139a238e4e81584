"""The API's plans and statuses, with the HTML rendering that Jupyter looks for."""

from collections.abc import Iterable, Sequence
from html import escape

from consentry.client.presentation import describe_status, draw_flows
from consentry.wire import views


class RunStatus(views.RunStatus, frozen=True, kw_only=True):
    def _repr_html_(self) -> str:
        events = (
            (f"+{event.time - self.submitted_at:.2f} s", event.name, event.member or "")
            for event in self.events
        )
        return _render_section(
            self.title or "Run",
            _render_table(("Field", "Value"), describe_status(self).items()),
            _render_table(("Time", "Event", "Member"), events),
        )


class Explanation(views.Explanation, frozen=True, kw_only=True):
    def _repr_html_(self) -> str:
        flows = ((flow.owner, flow.description) for flow in self.flows)
        decisions = ((item.member, item.action, item.message) for item in self.expected_decisions)
        columns = ((column.name, column.type) for column in self.result_columns)
        return _render_section(
            self.title or "Plan",
            f"<pre>{escape(draw_flows(self.flows, self.escrows, self.recipients))}</pre>",
            _render_table(("Owner", "What leaves"), flows),
            *(f"<p>{escape(sentence)}</p>" for sentence in self.summary),
            _render_table(("Approver", "Expected", "Why"), decisions),
            _render_table(("Result column", "Type"), columns),
            *(f"<p>To release less: {escape(sentence)}</p>" for sentence in self.suggestions),
        )


def _render_section(title: str, *parts: str) -> str:
    # The classes keep MathJax from typesetting text between dollar signs.
    return (
        f'<div class="tex2jax_ignore mathjax_ignore"><h4>{escape(title)}</h4>{"".join(parts)}</div>'
    )


def _render_table(headers: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    body = "".join(_render_row("td", row) for row in rows)
    return body and f"<table>{_render_row('th', headers)}{body}</table>"


def _render_row(tag: str, cells: Sequence[str]) -> str:
    rendered = (f'<{tag} style="text-align: left">{escape(cell)}</{tag}>' for cell in cells)
    return f"<tr>{''.join(rendered)}</tr>"
