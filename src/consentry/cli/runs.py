"""The analyst's commands."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from consentry.cli.common import (
    EXIT_PENDING,
    EXIT_REFUSED,
    Command,
    collect_assignments,
    connect,
    create_text,
    format_time,
    get_console,
    interrupt_on_sigterm,
    is_json,
    limit_option,
    print_fields,
    print_json,
    print_line,
    print_result,
    print_table,
    print_unavailable,
    timeout_option,
)
from consentry.cli.flows import print_flows

if TYPE_CHECKING:
    import pyarrow

    from consentry.client.blocking import Client, Run
    from consentry.client.session import Deadline
    from consentry.wire.contract import ContractDraft
    from consentry.wire.views import Explanation, RunStatus

PROGRESS_INTERVAL_SECONDS = 0.5
TRANSFER_TIMEOUT_SECONDS = 60.0
START_TIMEOUT_SECONDS_MIN = 3.0  # For the permits of a ready run, even with `--timeout 0`
REQUEST_TIMEOUT_SECONDS_MIN = 5.0  # For a submission, even with `--timeout 0`


def _check_output(_context: click.Context, _parameter: object, path: Path | None) -> Path | None:
    """Refuse an unusable path before anything is proposed."""
    if path is not None and path.suffix.lower() not in (".parquet", ".csv"):
        raise click.BadParameter(f"{path} must end in .parquet or .csv")
    if path is not None and not (path.parent.is_dir() and os.access(path.parent, os.W_OK)):
        raise click.BadParameter(f"{path.parent} is not a writable directory")
    return path


def _parse_parameters(_context: click.Context, _option: object, texts: tuple[str, ...]) -> Any:
    if not all("=" in text for text in texts):
        raise click.BadParameter("expected NAME=VALUE")
    return collect_assignments(text.split("=", 1) for text in texts)


def load_values(texts: dict[str, str]) -> dict[str, Any]:
    """Read each value as a contract file's `parameters` would be read."""
    from consentry.contracts.drafts import parse_parameter

    return {name: parse_parameter(name, text) for name, text in texts.items()}


def _load_contract(path: Path, parameters: dict[str, str]) -> "ContractDraft":
    from consentry.client.documents import replace_parameters

    return replace_parameters(path, load_values(parameters))


def _load_attachments(
    client: "Client", files: dict[str, str], run_ids: dict[str, str]
) -> dict[str, Any]:
    if names := files.keys() & run_ids.keys():
        raise click.UsageError(f"--attach and --attach-run both name {min(names)}")
    runs = {name: client.get_run(run_id) for name, run_id in run_ids.items()}
    for attached_run in runs.values():
        attached_run.wait()  # No timeout, since `EXIT_PENDING` means that a new run exists.
    return files | runs


def create_deadline(timeout_seconds: float | None) -> "Deadline":
    from consentry.client.session import Deadline

    return Deadline(timeout_seconds)


def get_request_timeout(timeout_seconds: float | None) -> float | None:
    """Return the timeout of a request that precedes the wait for a run, given `--timeout`."""
    return None if timeout_seconds is None else max(timeout_seconds, REQUEST_TIMEOUT_SECONDS_MIN)


def _connect_with_timeout(timeout_seconds: float | None) -> "Client":
    request_seconds = get_request_timeout(timeout_seconds)
    return connect() if request_seconds is None else connect(timeout_seconds=request_seconds)


def _submit_contract(
    path: Path,
    parameters: dict[str, str],
    key: str | None,
    sources: dict[str, dict[str, str]],
    timeout_seconds: float | None = None,
) -> "Run":
    client, draft = _connect_with_timeout(timeout_seconds), _load_contract(path, parameters)
    attachments = _load_attachments(client, **sources)
    return client.submit(draft, key, get_request_timeout(timeout_seconds), attachments=attachments)


parameter_option = click.option(
    "--param",
    "parameters",
    multiple=True,
    metavar="NAME=VALUE",
    callback=_parse_parameters,
    help="Set the value of a parameter. VALUE is YAML.",
)
_attach_option = click.option(
    "--attach",
    "files",
    multiple=True,
    metavar="NAME=FILE",
    callback=_parse_parameters,
    help="Let the SQL read a CSV or Parquet file as attached.NAME.",
)
_attach_run_option = click.option(
    "--attach-run",
    "run_ids",
    multiple=True,
    metavar="NAME=RUN",
    callback=_parse_parameters,
    help="Let the SQL read an earlier run's result as attached.NAME.",
)
_contract_argument = click.argument("contract", type=click.Path(path_type=Path))
_key_option = click.option(
    "--idempotency-key", metavar="KEY", help="Repeating a key returns the same run."
)
output_option = click.option(
    "--output",
    "-o",
    type=click.Path(dir_okay=False, path_type=Path),
    callback=_check_output,
    help="Write the result to a .parquet or .csv file.",
)


@click.command(cls=Command)
@_contract_argument
@parameter_option
@click.option("--graph", "shows_graph", is_flag=True, help="Also show each task and its SQL.")
@_attach_option
@_attach_run_option
def explain(
    contract: Path, parameters: dict[str, str], shows_graph: bool, **sources: dict[str, str]
) -> None:
    """Show what CONTRACT would release and who must approve it. Proposes nothing."""
    client, draft = connect(), _load_contract(contract, parameters)
    plan = client.explain(draft, attachments=_load_attachments(client, **sources))
    print_result(plan, lambda: _print_explanation(plan, shows_graph))


@click.command(cls=Command)
@_contract_argument
@_key_option
@parameter_option
@_attach_option
@_attach_run_option
def submit(
    contract: Path,
    parameters: dict[str, str],
    idempotency_key: str | None,
    **sources: dict[str, str],
) -> None:
    """Propose CONTRACT and print its run, without waiting."""
    _print_new_run(_submit_contract(contract, parameters, idempotency_key, sources).status)


@click.command(cls=Command)
@click.argument("contract_id")
@_key_option
@parameter_option
def start(contract_id: str, parameters: dict[str, str], idempotency_key: str | None) -> None:
    """Start another run of CONTRACT_ID, within its max_runs and its run_parameters."""
    values = load_values(parameters)
    _print_new_run(connect().start_run(contract_id, idempotency_key, parameters=values).status)


@click.command(cls=Command)
@_contract_argument
@_key_option
@output_option
@timeout_option(None)
@parameter_option
@_attach_option
@_attach_run_option
def run(
    contract: Path,
    parameters: dict[str, str],
    idempotency_key: str | None,
    output: Path | None,
    timeout_seconds: float | None,
    **sources: dict[str, str],
) -> None:
    """Propose CONTRACT, show its progress, and print or save the result."""
    deadline = create_deadline(timeout_seconds)
    new_run = _submit_contract(contract, parameters, idempotency_key, sources, timeout_seconds)
    follow_run(new_run, output, deadline)


@click.command(cls=Command)
@click.argument("run_id")
@parameter_option
@click.option("--without", multiple=True, metavar="MEMBER", help="Leave out this member's data.")
@_key_option
@output_option
@timeout_option(None)
def rerun(
    run_id: str,
    without: tuple[str, ...],
    parameters: dict[str, str],
    idempotency_key: str | None,
    output: Path | None,
    timeout_seconds: float | None,
) -> None:
    """Like `run`, with a copy of the contract of RUN_ID."""
    members = [name for text in without for name in text.split(",")]
    deadline, client = create_deadline(timeout_seconds), _connect_with_timeout(timeout_seconds)
    new_run = client.rerun(run_id, load_values(parameters), idempotency_key, without=members)
    follow_run(new_run, output, deadline)


@click.command(cls=Command)
@click.argument("run_id")
@output_option
@timeout_option(30.0)
def fetch(run_id: str, output: Path | None, timeout_seconds: float | None) -> None:
    """Wait for RUN_ID, and print or save its result."""
    deadline = create_deadline(timeout_seconds)
    _deliver_result(_connect_with_timeout(timeout_seconds).get_run(run_id), output, deadline)


@click.command(cls=Command)
@click.argument("run_id")
@timeout_option(0.0)
def status(run_id: str, timeout_seconds: float) -> None:
    """Show the state of RUN_ID. Exits with 0 if ready, 3 if refused and 4 otherwise."""
    deadline = create_deadline(timeout_seconds)
    found_run = _connect_with_timeout(timeout_seconds or None).get_run(run_id)
    while not (deadline.is_expired or found_run.status.is_finished):
        with suppress(TimeoutError):
            found_run.wait(deadline.get_wait_seconds())
    _print_status(found_run.status)
    exit_codes = {"ready": 0, "refused": EXIT_REFUSED}
    click.get_current_context().exit(exit_codes.get(found_run.state, EXIT_PENDING))


@click.command(cls=Command)
@click.argument("run_id")
def cancel(run_id: str) -> None:
    """Cancel RUN_ID."""
    _print_status(connect().get_run(run_id).cancel())


@click.command(cls=Command)
@limit_option
@click.option(
    "--search", default="", help="A part of a title, case reference, run id or contract id."
)
def runs(limit: int, search: str) -> None:
    """List your runs and those that name you as a recipient, newest first."""
    found = connect().list_runs(limit, search)
    statuses = [listed_run.status for listed_run in found]
    rows = (
        (
            item.run_id,
            format_time(item.submitted_at),
            _describe_state(item),
            item.requester,
            item.title,
        )
        for item in statuses
    )
    headers = ("Run", "Submitted", "State", "Requester", "Title")
    print_result(statuses, lambda: print_table(headers, rows))
    print_unavailable(found.unavailable_members)


def _print_explanation(plan: "Explanation", shows_graph: bool) -> None:
    print_line(plan.title or "Untitled contract", "bold")
    print_flows(plan.flows, plan.escrows, plan.recipients, plan.summary)
    print_table(
        ("Approver", "Expected", "Why"),
        ((item.member, item.action, item.message) for item in plan.expected_decisions),
    )
    print_line()
    print_fields(
        {
            "Result": ", ".join(f"{column.name} {column.type}" for column in plan.result_columns),
            "Reuses": ", ".join(plan.reused_intermediates),
            "Template hash": plan.template_hash,
            "Function hash": plan.function_hash,
        }
    )
    for suggestion in plan.suggestions:
        print_line()
        print_line(f"To release less: {suggestion}")
    for task in plan.tasks if shows_graph else ():
        print_line()
        print_line(f"{task.name} = {task.kind}({', '.join(task.inputs)})", "bold")
        print_line(f"  {task.description}")
        if task.sql is not None:
            print_line(f"  {task.sql}", "dim")


def _print_status(run_status: "RunStatus") -> None:
    from consentry.client.presentation import describe_status

    print_result(
        run_status, lambda: print_fields({"Title": run_status.title, **describe_status(run_status)})
    )


def _print_new_run(run_status: "RunStatus") -> None:
    _print_status(run_status)
    if run_status.state == "refused":
        click.get_current_context().exit(EXIT_REFUSED)


def follow_run(new_run: "Run", output: Path | None, deadline: "Deadline") -> None:
    print_line(f"Run {new_run.run_id} of contract {new_run.contract_id}", "dim", stderr=True)
    _deliver_result(new_run, output, deadline)


def _deliver_result(pending_run: "Run", output: Path | None, deadline: "Deadline") -> None:
    # Arrow imports NumPy, whose BLAS would start one spinning thread per core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from consentry.cli import results  # Arrow loads while the run proceeds

    _wait_with_progress(pending_run, deadline)
    batches = _iter_batches(pending_run, deadline)
    summary = {"run_id": pending_run.run_id, "contract_id": pending_run.contract_id}
    if output is not None:
        interrupt_on_sigterm()
        with get_console(stderr=True).status("Downloading"):
            row_count = results.write_batches(batches, output)
        print_result(
            {**summary, "row_count": row_count, "output": output},
            lambda: print_line(f"Wrote {row_count:,} rows to {output}"),
        )
        return
    table = results.collect_batches(batches)
    if is_json():
        rows = results.convert_to_records(table)
        print_json({**summary, "row_count": table.num_rows, "rows": rows})
    else:
        results.print_rows(table)


def _iter_batches(ready_run: "Run", deadline: "Deadline") -> Iterator["pyarrow.RecordBatch"]:
    """Raise `RunPendingError` unless the delivery starts before `deadline`."""
    from consentry.model.errors import RunPendingError

    start_seconds = max(deadline.get_timeout_seconds(), START_TIMEOUT_SECONDS_MIN)
    batches = ready_run.iter_batches(TRANSFER_TIMEOUT_SECONDS, start_timeout_seconds=start_seconds)
    try:
        first_batch = next(batches)
    except TimeoutError as error:
        raise RunPendingError(
            f"run {ready_run.run_id} is ready, but its delivery has not started: {error}"
        ) from None
    yield first_batch
    yield from batches


def _wait_with_progress(pending_run: "Run", deadline: "Deadline") -> None:
    from consentry.model.errors import RunPendingError

    console = get_console(stderr=True)
    previous_text = failure = ""
    with console.status("") as spinner:
        while not pending_run.status.is_finished:
            text = failure or _describe_progress(pending_run.status)
            spinner.update(create_text(text))
            if text != previous_text and not console.is_terminal:
                print_line(text, stderr=True)
            previous_text = text
            try:
                pending_run.wait(min(deadline.get_wait_seconds(), PROGRESS_INTERVAL_SECONDS))
            except TimeoutError as error:
                failure = "" if isinstance(error, RunPendingError) else f"Retrying: {error}"
                if deadline.is_expired:
                    raise pending_run.status.create_pending_error() from None


def _describe_state(run_status: "RunStatus") -> str:
    if run_status.state == "ready" and run_status.waiting_for:
        return f"ready, unconfirmed by {', '.join(run_status.waiting_for)}"
    return run_status.current_state


def _describe_progress(run_status: "RunStatus") -> str:
    members = run_status.describe_wait()
    if run_status.state == "pending_approval":
        if {"window", "complete_through", "quota"}.issuperset(
            run_status.wait_reasons.values() or [""]
        ):
            return f"Waiting for {members}"
        return f"Waiting for approval{members and ' by '}{members}"
    escrow = f" in escrow {run_status.escrow}" if run_status.escrow else ""
    return f"Running{escrow}{members and ', waiting for '}{members}"
