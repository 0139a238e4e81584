"""Refuses an audit filter that can match nothing, whose empty result would read as a fact."""

from collections.abc import Collection

from consentry.consent.audit.trail import AuditLog
from consentry.model.conversion import suggest_name
from consentry.model.errors import InvalidRequestError
from consentry.model.identity import User

# A kind that is missing here is accepted once a record has it.
AUDIT_KINDS = (
    *("release", "estimate", "precondition", "target_size", "join_keys", "key_check", "delivery"),
    *("comparison", "schedule_ended", "eviction", "webhook_added", "webhook_removed"),
    *("approval", "rejection", "endorsement", "void_endorsement", "permit", "deletion"),
    *("revocation", "revocation_acknowledgment", "reinstatement", "policy", "policy_proposal"),
    *("table_load", "table_undo", "table_add_column", "table_delete", "table_drop"),
    *("token_created", "token_revoked", "roster_change", "upgrade_finalizing", "upgrade_finalized"),
    *("node_lost", "member_resized", "revocation_restored"),
    *("forced_recovery", "rollback_detected", "hold_confirmed", "hold_ended"),
)


def check_period(since: float | None, until: float | None) -> None:
    if since is not None and until is not None and since >= until:
        raise InvalidRequestError(
            f"the period ends before it starts: {since=} must be before {until=}"
        )


async def check_names(
    audit_log: AuditLog,
    user: User,
    *,
    kind: str | None,
    table: str | None,
    destination: str | None,
    table_names: Collection[str],
    member_names: Collection[str],
) -> None:
    """A dropped table and a removed member are valid if a record names them."""
    member = destination and destination.partition("/")[0]
    if (
        kind
        and kind not in AUDIT_KINDS
        and not await audit_log.list_records(user, kind=kind, limit=1)
    ):
        raise InvalidRequestError(f"{kind=} is unknown; {suggest_name(kind, AUDIT_KINDS)}")
    if (
        table
        and table.lower() not in table_names
        and not await audit_log.list_records(user, table=table, limit=1)
    ):
        raise InvalidRequestError(
            f"{table=} is neither a table nor in any record; {suggest_name(table, table_names)}"
        )
    if (
        member
        and member not in member_names
        and not await audit_log.list_records(user, destination=member, limit=1)
    ):
        raise InvalidRequestError(
            f"destination={member!r} is neither in the roster nor in any record; "
            f"{suggest_name(member, member_names)}"
        )
