"""Makes a node log what its audit trail omits, one JSON object per line. It changes no behavior.

| `event` | Logged when |
|---|---|
| `fetch` | An attempt asks another node of its escrow for a stage's rows, a step or inputs |
| `key_grant` | An owner has chosen the retained outputs whose keys a release sends |
| `fetch_end` | That stream is complete |
| `saved_step` | A run is about to record a step, whose files are named after its pieces |
| `late_step_holder` | A node that has forwarded a job to the node of a step suspects that node |
"""

import json
import time
import uuid
from contextvars import ContextVar
from weakref import WeakKeyDictionary

from consentry.engine.workspace import AttemptWorkspace
from consentry.escrow.attempts import Execution
from consentry.escrow.executions import Executions
from consentry.escrow.store.objects import SavedStep
from consentry.escrow.store.saved_steps import SavedSteps
from consentry.escrow.store.step_pieces import FetchStepPieces
from consentry.model.encoding import decode
from consentry.owner.retained_outputs import RetainedOutputs
from consentry.transport.network import TlsTransport

_FETCH_KINDS = {
    "FetchShuffleBlocks": "exchange",
    "FetchStepPieces": "step_copy",
    "FetchExtents": "output_copy",
}


def report_events(find_log_path):
    def log_event(event, **fields):
        now = time.clock_gettime(time.CLOCK_REALTIME)  # A fault can shift `time.time`
        line = json.dumps({"event": event, "time": now, **fields})
        with find_log_path().open("ab", buffering=0) as file:
            file.write(f"{line}\n".encode())

    _report_fetches(log_event)
    _report_key_grants(log_event)
    _report_saved_steps(log_event)
    _report_late_step_holders(log_event)


def _report_fetches(log_event):
    initialize, pull, attempts = Execution.__init__, AttemptWorkspace.pull, WeakKeyDictionary()

    def initialize_and_index(execution, *arguments, **fields):
        initialize(execution, *arguments, **fields)
        attempts[execution.workspace] = execution.held

    async def report_and_pull(workspace, node, request, *arguments, **options):
        if (kind := _FETCH_KINDS.get(decode(request, dict)["type"])) is None:
            return await pull(workspace, node, request, *arguments, **options)
        held, fetch_id = attempts[workspace], uuid.uuid4().hex
        pieces = decode(request, FetchStepPieces).pieces if kind == "step_copy" else ()
        log_event(
            "fetch",
            fetch_id=fetch_id,
            kind=kind,
            contract_id=held.attempt.contract_id,
            attempt_id=held.attempt_id,
            sender=str(node),
            receiver=str(held.attempt.holder),
            request_bytes=len(request),
            block_bytes={piece.piece_id: piece.byte_count for piece in pieces},
        )
        stream = await pull(workspace, node, request, *arguments, **options)
        # A workspace that was closed meanwhile has no parts.
        if None not in (files := [workspace._parts.get(part.part_id) for part in stream.parts]):
            log_event("fetch_end", fetch_id=fetch_id, byte_count=sum(f.byte_count for f in files))
        return stream

    Execution.__init__, AttemptWorkspace.pull = initialize_and_index, report_and_pull


def _report_key_grants(log_event):
    create_release = RetainedOutputs.create_release

    async def create_and_report(outputs, contract, attempt, permit, request, scans):
        release = await create_release(outputs, contract, attempt, permit, request, scans)
        for keys in release.keys:
            indexes = {item.offer_index for part in keys.parts for item in part.outputs} - {None}
            contexts = [request.offers[index].context for index in indexes]
            log_event(
                "key_grant",
                sender=str(outputs._resources.environment.node),
                attempt_id=attempt.attempt_id,
                table=scans[keys.scan_index].spec.table,
                retained_until=release.notes[keys.scan_index].retained_until,
                key_count=sum(len(part.outputs) for part in keys.parts),
                contexts=sorted({(item.contract_id, item.expires_at) for item in contexts}),
            )
        return release

    RetainedOutputs.create_release = create_and_report


def _report_saved_steps(log_event):
    create_records = SavedSteps.create_records

    def create_and_report(*arguments):
        records = create_records(*arguments)
        for step in (decode(record.value, SavedStep) for record in records):
            piece_ids = [piece.piece_id for piece in step.pieces]
            log_event("saved_step", object_id=step.blob.blob_id, piece_ids=piece_ids)
        return records

    SavedSteps.create_records = create_and_report


def _report_late_step_holders(log_event):
    forward_job, wait_until_suspected = Executions._forward_job, TlsTransport.wait_until_suspected
    forwarded_job = ContextVar("forwarded_job", default=(None, None))

    async def record_and_forward(executions, entry, request, holder):
        forwarded_job.set((entry.contract_id, holder))
        return await forward_job(executions, entry, request, holder)

    async def wait_and_report(transport, node):
        await wait_until_suspected(transport, node)
        contract_id, holder = forwarded_job.get()
        if node == holder:
            log_event("late_step_holder", contract_id=contract_id)

    Executions._forward_job, TlsTransport.wait_until_suspected = record_and_forward, wait_and_report
