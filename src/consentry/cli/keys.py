"""`consentry member rotate-keys` and `revoke-node`. Each step can be repeated. See docs/keys.md."""

import os
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from pathlib import Path

import click
from msgspec.structs import replace

from consentry.cli.common import EXIT_PENDING, get_profile_path, print_fields, print_result
from consentry.client.blocking import Client, connect
from consentry.client.profile import PROFILE_VARIABLE, load_profile, write_profile
from consentry.model.errors import (
    ConflictError,
    ConsentryError,
    InvalidRequestError,
    PermissionDeniedError,
    UnavailableError,
)
from consentry.model.identity import MemberInfo
from consentry.model.membership import KeyStatus, compute_member_fingerprint
from consentry.node.member_directory import MemberDirectory
from consentry.node.provisioning import MemberIdentity

_UNAVAILABLE_ERRORS = (UnavailableError, TimeoutError)
_REQUEST_TIMEOUT_SECONDS = 10.0
_CONFIRMATION_WAIT_SECONDS = 3.0
_ROUND_COUNT_MAX = 4  # Each further one follows the discovery of a version that a restore has lost


def rotate_member_keys(
    directory: Path, revoked_indexes: Collection[int], timeout_seconds: float, is_confirmed: bool
) -> None:
    """Give each node new keys, except for `revoked_indexes`, whose keys end first."""
    member_directory = MemberDirectory(directory)
    identity = click.get_current_context().with_resource(member_directory.lock_identity())
    path = get_profile_path() or os.environ.get(PROFILE_VARIABLE)
    profile = load_profile(path or member_directory.admin_profile_path)
    if profile.member != identity.name:
        raise InvalidRequestError(f"the profile is of {profile.member}, not of {identity.name}")
    revoked = set(revoked_indexes)
    is_repeated = revoked <= set(identity.unissued_indexes) if revoked else identity.is_rotating
    if is_repeated or identity.is_rotating:
        revoked.update(identity.revoked_indexes)
    identity.check_revocable(revoked)
    urls = {index: url for index, url in enumerate(identity.api_urls) if index not in revoked}

    def connect_nodes(*node_urls: str) -> Client:
        client = connect(replace(profile, urls=node_urls), timeout_seconds=_REQUEST_TIMEOUT_SECONDS)
        return click.get_current_context().with_resource(client)

    def call_nodes(call: Callable[[int, Client], object]) -> list[int]:
        """Return the indexes of the nodes that failed. Only a revocation continues without them."""
        failed_indexes = []
        for index, url in urls.items():
            try:
                call(index, connect_nodes(url))
            except _UNAVAILABLE_ERRORS as error:
                failed_indexes.append(index)
                if not revoked:
                    raise UnavailableError(
                        f"start, replace or revoke node {index}, and repeat the command: {error}"
                    ) from None
        return failed_indexes

    def fetch_statuses() -> list[KeyStatus]:
        """A revocation waits for no single node."""
        statuses = [client.get_key_status()] if revoked else []
        if not revoked:
            call_nodes(lambda _, node: statuses.append(node.get_key_status()))
        return statuses

    names = ", ".join(f"{identity.name}/{index}" for index in sorted(revoked))
    click.echo(
        (f"No member will accept the keys of {names} any more. " if revoked else "")
        + f"{len(urls)} node(s) get new keys, and their old ones end. Approvals stay valid. "
        "Running attempts restart, and saved steps and retained inputs are computed again.",
        err=True,
    )
    if not is_confirmed:
        click.confirm("Continue?", abort=True, err=True)
    client = connect_nodes(*urls.values())
    statuses = fetch_statuses()
    for status in statuses:
        _check_endpoints(identity, status.document, have_all_answered=not revoked)
    for _ in range(_ROUND_COUNT_MAX):
        current = identity.follow_documents(
            document for item in statuses for document in (item.document, *item.diverged_documents)
        )
        if current is not identity or not is_repeated:
            if any(item.may_be_outdated for item in statuses):
                current = current.skip_lost_versions()
            member_directory.store_identity(identity := current.add_keys(revoked))
        profile = profile.add_revocations(identity.info)
        if (admin_path := member_directory.admin_profile_path).exists():
            admin_profile = load_profile(admin_path)
            if (updated_profile := admin_profile.add_revocations(identity.info)) != admin_profile:
                write_profile(admin_path, updated_profile)
        try:
            if identity.is_rotating:
                with suppress(*_UNAVAILABLE_ERRORS):  # Nodes with ended keys may form no majority.
                    client.publish_member_document(identity.info, _CONFIRMATION_WAIT_SECONDS)
            missed_indexes = call_nodes(partial(_install_credentials, identity))
            if identity.is_rotating:
                member_directory.store_identity(identity := identity.retire_keys())
            status = _wait_for_confirmations(client, identity.info, timeout_seconds)
        except ConflictError:  # A node may have learned a lost version meanwhile.
            statuses = fetch_statuses()
            if identity.follow_documents(item.document for item in statuses) is identity:
                raise
            continue
        if not status.diverged_documents:
            break
        statuses = [status]
    else:
        raise ConflictError("other members have keys that identity.json lacks; repeat the command")
    is_complete = not (status.unconfirmed_members or missed_indexes)
    if is_complete:
        member_directory.store_identity(replace(identity, revoked_indexes=(), unissued_indexes=()))
    steps = [f"Start node {index}, which still lacks its new keys." for index in missed_indexes]
    if status.unconfirmed_members:
        steps.append("The nodes keep announcing the keys; `consentry health` shows to whom.")
    if revoked:
        steps.append(f"Run `consentry member replace-node` for {names}.")
        steps.append(
            "Replace each user's profile with `consentry token create --output`, and revoke the "
            "old tokens: only a new profile rejects the revoked certificate."
        )
        if not is_complete:
            steps.append(
                "Repeat this command until it exits with 0. After `replace-node` it would revoke "
                "the replacement, so then repeat `consentry member rotate-keys` instead."
            )
    summary = {
        "state": "acknowledged" if is_complete else "recorded",
        "version": identity.version,
        "fingerprint": compute_member_fingerprint(identity.info),
        "waiting_for": status.unconfirmed_members,
        "next_step": " ".join([*steps, f"Back up {directory}."]),
    }
    fields = summary | {"waiting_for": ", ".join(status.unconfirmed_members)}
    print_result(
        summary,
        lambda: print_fields({k.replace("_", " ").capitalize(): v for k, v in fields.items()}),
    )
    if not is_complete:
        click.get_current_context().exit(EXIT_PENDING)


def _check_endpoints(
    identity: MemberIdentity, document: MemberInfo, *, have_all_answered: bool
) -> None:
    """Refuse to announce the addresses of an identity from before a move or a resize."""
    nodes = identity.info.nodes
    if document.version < max(identity.version, 2) or document.nodes == nodes:
        return
    if not have_all_answered or len(document.nodes) != len(nodes):
        raise ConflictError(
            f"identity.json has other addresses than version {document.version} of the "
            "member's document; use a later backup of it, or correct its `endpoints`"
        )


def _install_credentials(identity: MemberIdentity, index: int, node: Client) -> None:
    errors = []
    for credentials in identity.iter_sealed_credentials(index):
        try:
            return node.install_node_credentials(credentials)
        except PermissionDeniedError as error:  # The node has none of this batch's keys.
            errors.append(error)
    raise errors[0]


def _wait_for_confirmations(
    client: Client, document: MemberInfo, timeout_seconds: float
) -> KeyStatus:
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            status = client.publish_member_document(document, _CONFIRMATION_WAIT_SECONDS)
        except _UNAVAILABLE_ERRORS as error:
            raise ConsentryError(
                f"the old keys may not have ended; repeat the command once a majority of the nodes "
                f"serves: {error}"
            ) from None
        is_final = status.diverged_documents or not status.unconfirmed_members
        if is_final or time.monotonic() >= deadline:
            return status
