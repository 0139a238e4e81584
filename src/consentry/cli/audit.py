"""`consentry audit`."""

import csv
import datetime
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from consentry.cli.common import (
    Group,
    connect,
    format_bytes,
    format_time,
    interrupt_on_sigterm,
    is_json,
    print_fields,
    print_line,
    print_result,
    print_table,
)
from consentry.model.text import escape_control_characters, escape_formula

if TYPE_CHECKING:
    from consentry.client.audit_verification import ExportReport, ReleaseTrace
    from consentry.wire.views import AuditRecord

_DEFAULT_LIMIT = 100
_TERM_NAMES = ("title", "approved_by", "recipients", "parameters")
_CSV_FIELDS = ("kind", "contract_id", "run_id", "user", "table", "destination", "byte_count")


def _parse_time(_context: click.Context, _option: click.Parameter, text: str | None) -> Any:
    if text is None:
        return None
    try:
        time = datetime.datetime.fromisoformat(text)
    except ValueError:
        raise click.BadParameter("expected 2027-01-31 or 2027-01-31T08:00:00Z") from None
    return time.replace(tzinfo=time.tzinfo or datetime.UTC).timestamp()


_since_option = click.option(
    "--since", metavar="TIME", callback=_parse_time, help="ISO 8601, by default UTC."
)
_until_option = click.option("--until", metavar="TIME", callback=_parse_time, help="Exclusive.")


@click.group(cls=Group, invoke_without_command=True)
@click.pass_context
def audit(context: click.Context, /, **options: Any) -> None:
    """Search, export and verify the audit trail. Without a subcommand, the same as `list`."""
    if context.invoked_subcommand is None:
        context.invoke(list_records, **options)
    elif any(options.values()):
        raise click.UsageError("Filters apply only to `audit` and `audit list`, after that name.")


@audit.command("list")
@click.option("--contract", "contract_id", metavar="ID", help="Only records of this contract.")
@click.option("--kind", help="Such as release, delivery, approval, permit or revocation.")
@click.option("--table", help="Only releases and loads of this table.")
@click.option(
    "--destination", metavar="MEMBER[/USER]", help="Only what was sent to this member or user."
)
@_since_option
@_until_option
@click.option(
    "--limit",
    type=click.IntRange(min=1),
    help=f"Default: {_DEFAULT_LIMIT} in a table, and no limit with --csv or --json.",
)
@click.option("--csv", "is_csv", is_flag=True, help="Print CSV.")
def list_records(limit: int | None, is_csv: bool, **filters: Any) -> None:
    """List the records that match every filter, newest first."""
    if is_csv and is_json():
        raise click.UsageError("--csv and --json cannot be combined")
    if limit is None and not (is_csv or is_json()):
        limit = _DEFAULT_LIMIT
    records = connect().iter_audit_records(**filters, is_descending=True, limit=limit)
    if is_csv:
        _print_csv(records)
    else:
        items = list(records)
        print_result(items, lambda: _print_records(items, limit))


audit.params[:0] = [option for option in list_records.params if option.expose_value]


@audit.command("usage")
@_since_option
@_until_option
@click.option(
    "--group-by",
    default="requester,purpose",
    show_default=True,
    help="Any of requester, user, purpose, table, destination, day and month.",
)
def show_usage(**options: Any) -> None:
    """Sum the member's decisions, releases and deliveries."""
    totals = connect().get_usage(**options)
    headers = [name.capitalize() for name in totals[0].group] if totals else []
    headers += ["Approvals", "Rejections", "Releases", "Released", "Delivered"]
    rows = (
        (
            *item.group.values(),
            *map(str, (item.approval_count, item.rejection_count, item.release_count)),
            *map(format_bytes, (item.released_bytes, item.delivered_bytes)),
        )
        for item in totals
    )
    print_result(totals, lambda: print_table(headers, rows))


@audit.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@_since_option
@_until_option
def export(file: Path, since: float | None, until: float | None) -> None:
    """Write the audit trail, or one period of it, to FILE, hash-chained and signed."""
    interrupt_on_sigterm()
    connect().export_audit(file, since=since, until=until)
    print_result({"path": file}, lambda: print_line(f"Exported the audit trail to {file}."))


@audit.command()
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument(
    "member_files", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path)
)
@click.option("--releases", "lists_releases", is_flag=True, help="List each release's consent.")
@click.option(
    "--skip-unknown-signers",
    "skips_unknown_signers",
    is_flag=True,
    help="Succeed without checking the signatures of members whose files are missing.",
)
def verify(
    file: Path, member_files: tuple[Path, ...], lists_releases: bool, skips_unknown_signers: bool
) -> None:
    """Verify the export FILE offline.

    MEMBER_FILES are those of the exporter and of each member that signed a contract or permit.
    """
    from consentry.client.audit_verification import verify_export
    from consentry.model.membership import read_member_file

    traces: list[ReleaseTrace] = []
    with file.open("rb") as stream:
        members = map(read_member_file, member_files)
        report = verify_export(
            stream,
            members,
            traces.append if lists_releases else None,
            skips_unknown_signers=skips_unknown_signers,
        )
    result = {"report": report, "releases": traces} if lists_releases else {"report": report}
    print_result(result, lambda: _print_report(report, traces))


def _describe_record(record: "AuditRecord") -> str:
    if record.kind == "permit" and record.destination:
        return f"permit to deliver the result to {record.details['recipient']}"
    if record.destination is None:
        return ", ".join(f"{name}={value}" for name, value in record.details.items() if value)
    content = f"{record.table}({', '.join(record.columns)})" if record.table else "result"
    return f"{content} to {record.destination}, {format_bytes(record.byte_count) or 'not closed'}"


def _get_terms(record: "AuditRecord") -> dict[str, str]:
    if (contract := record.contract) is None:
        return dict.fromkeys(_TERM_NAMES, "")
    values = (
        contract.title,
        ", ".join(contract.approved_by),
        ", ".join(contract.recipients),
        ", ".join(f"${name} = {value}" for name, value in contract.parameters.items()),
    )
    return dict(zip(_TERM_NAMES, values, strict=True))


def _print_records(records: Sequence["AuditRecord"], limit: int | None) -> None:
    print_table(
        ["Time", "Kind", "Contract", "Terms", "User", "Details"],
        (
            (
                format_time(item.time),
                item.kind,
                item.contract_id,
                "; ".join(f"{name}: {text}" for name, text in _get_terms(item).items() if text),
                item.user,
                _describe_record(item),
            )
            for item in records
        ),
    )
    if len(records) == limit:
        print_line(f"These are the latest {limit} records; use --limit for more.", stderr=True)


def _print_csv(records: Iterable["AuditRecord"]) -> None:
    import msgspec

    writer = csv.writer(sys.stdout)
    writer.writerow(["time", *_CSV_FIELDS, "columns", "details", *_TERM_NAMES])
    for record in records:
        cells = [
            datetime.datetime.fromtimestamp(record.time, datetime.UTC).isoformat(),
            *(getattr(record, name) for name in _CSV_FIELDS),
            ", ".join(record.columns),
            msgspec.json.encode(record.details).decode(),
            *_get_terms(record).values(),
        ]
        writer.writerow(
            escape_formula(escape_control_characters(cell)) if isinstance(cell, str) else cell
            for cell in cells
        )


def _print_report(report: "ExportReport", traces: Sequence["ReleaseTrace"]) -> None:
    if traces:
        print_table(
            ["Time", "Contract", "Table", "Destination", "Approved by", "Permits of"],
            (
                (
                    format_time(trace.time),
                    trace.release.contract_id,
                    trace.release.table or "(result)",
                    trace.release.destination,
                    ", ".join(trace.approved_by),
                    ", ".join(trace.permit_issuers),
                )
                for trace in traces
            ),
        )
    print_line("The export is intact, and every release has a permit of every approver.", "green")
    print_fields(
        {
            "Member": report.member,
            "Exported": f"{format_time(report.exported_at)} by {report.exported_by}",
            "Since": format_time(report.since),
            "Until": format_time(report.until),
            "Records": report.record_count,
            "Releases": report.release_count,
            "Sealed hash": report.last_hash,
        }
    )
    if report.unverified_members:
        print_line(
            f"The signatures of {', '.join(report.unverified_members)} were not checked, because "
            "their member files were not given.",
            "yellow",
        )
