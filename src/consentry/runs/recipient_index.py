"""The index of a member's runs by their recipients."""

from consentry.consent.resources.data import EngineResources
from consentry.consent.resources.ledger import LedgerResources
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.runs.children import list_local_run_records, register_child
from consentry.wire.runs import RunRecord, get_requester, get_run_key

RUN_TOPIC = "run"
RECIPIENT_TOPIC = "recipient"
_COMPLETION_KEY = "recipient_index_complete"


def create_recipient_records(run: RunRecord) -> list[Record]:
    """Return the index entries of `run`. Its requester already finds it under the run's topic."""
    requester = f"{get_requester(run.run_id)}/{run.user}"
    return [
        Record(
            f"{get_index_key(run.run_id)} {name}",
            b"",
            run.submitted_at,
            topic=RECIPIENT_TOPIC,
            subject=name,
        )
        for name in run.recipients
        if name != requester
    ]


def get_index_key(run_id: str) -> str:
    return f"{RECIPIENT_TOPIC}/{get_run_key(run_id)}"


async def index_run(resources: EngineResources, run: RunRecord) -> None:
    """Call this before the outcome is proposed, since the gateway may have failed to write it."""
    if entries := create_recipient_records(run):
        await resources.ledger.append([*list_local_run_records(resources, run), *entries])
    if run.child is not None:
        await register_child(resources, run)


async def complete_index(resources: LedgerResources) -> None:
    """Add, once per member, the entries that releases up to 0.4.0 did not write."""
    ledger = resources.ledger
    if await resources.find_record(_COMPLETION_KEY) is not None:
        return
    async for page in resources.iter_pages(RUN_TOPIC):
        runs = (decode(record.value, RunRecord) for record in page)
        entries = (entry for run in runs for entry in create_recipient_records(run))
        if missing := [entry for entry in entries if ledger.get_local(entry.key) is None]:
            await ledger.append(missing, is_urgent=False)
    await ledger.append([Record(_COMPLETION_KEY, b"", 0.0)])
