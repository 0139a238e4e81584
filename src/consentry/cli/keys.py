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
from consentry.client.profile import PROFILE_VARIABLE, Profile, load_profile, write_profile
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
_ROUND_COUNT_MAX = 5  # Each further one follows the discovery of a version that a restore has lost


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
    long_timeout_seconds = max(timeout_seconds, _REQUEST_TIMEOUT_SECONDS)

    def connect_nodes(*node_urls: str, timeout_seconds: float = long_timeout_seconds) -> Client:
        node_profile = replace(profile.add_revocations(identity.info), urls=node_urls)
        client = connect(node_profile, timeout_seconds=timeout_seconds)
        return click.get_current_context().with_resource(client)

    def find_status(url: str) -> KeyStatus | None:
        with suppress(ConsentryError, TimeoutError):
            return connect_nodes(url, timeout_seconds=_REQUEST_TIMEOUT_SECONDS).get_key_status()
        return None

    status_urls = _list_status_urls(identity, profile, revoked)
    try:
        statuses = [connect_nodes(*status_urls).get_key_status()]
    except _UNAVAILABLE_ERRORS as error:
        identity.check_revocable(revoked)
        raise UnavailableError(
            f"start the nodes, or pass a --profile with their current URLs: {error}"
        ) from None
    if not revoked:  # The first node to answer may be one whose revocation `identity` lacks.
        statuses += filter(None, map(find_status, status_urls))
    document = max((item.document for item in statuses), key=lambda item: item.version)
    stored_identity, profile = identity, profile.add_revocations(document)
    identity = identity.drop_recorded_revocations(document)
    identity = _follow_addresses(identity, document, revoked, lambda url: bool(find_status(url)))
    pending_indexes = set(identity.revoked_indexes).intersection(identity.unissued_indexes)
    is_repeated = revoked <= pending_indexes if revoked else identity.is_rotating
    if is_repeated or stored_identity.is_rotating:
        revoked.update(identity.revoked_indexes)
    needs_new_keys = not is_repeated or identity is not stored_identity
    identity.check_revocable(revoked)
    urls = {index: url for index, url in enumerate(identity.api_urls) if index not in revoked}

    def call_nodes(call: Callable[[int, Client], object]) -> dict[int, Exception]:
        """Return the errors by node index. Only a revocation continues without a node."""
        errors: dict[int, Exception] = {}
        node_timeout_seconds = _REQUEST_TIMEOUT_SECONDS if revoked else long_timeout_seconds
        for index, url in urls.items():
            try:
                call(index, connect_nodes(url, timeout_seconds=node_timeout_seconds))
            except (ConsentryError, TimeoutError) as error:
                if not revoked and isinstance(error, _UNAVAILABLE_ERRORS):
                    raise UnavailableError(
                        f"start, replace or revoke node {index}, and repeat the command: {error}"
                    ) from None
                if not revoked or isinstance(error, ConflictError):
                    raise
                errors[index] = error
        return errors

    def fetch_statuses() -> list[KeyStatus]:
        """A revocation waits for no single node."""
        statuses = [connect_nodes(*urls.values()).get_key_status()] if revoked else []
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
    if not revoked:
        statuses = fetch_statuses()
    for status in statuses:
        _check_node_count(identity, status.document)
    has_new_keys = False
    for _ in range(_ROUND_COUNT_MAX):
        current = identity.follow_documents(
            document for item in statuses for document in (item.document, *item.diverged_documents)
        )
        if current is not identity or needs_new_keys:
            if any(item.may_be_outdated for item in statuses):
                current = current.skip_lost_versions()
            member_directory.store_identity(identity := current.add_keys(revoked))
            has_new_keys = True
        if (admin_path := member_directory.admin_profile_path).exists():
            admin_profile = load_profile(admin_path)
            updated_profile = admin_profile.add_revocations(identity.info)
            if identity.endpoints != stored_identity.endpoints:
                updated_profile = replace(updated_profile, urls=tuple(identity.api_urls))
            if updated_profile != admin_profile:
                write_profile(admin_path, updated_profile)
        try:
            if identity.is_rotating:
                client = connect_nodes(*urls.values(), timeout_seconds=_REQUEST_TIMEOUT_SECONDS)
                with suppress(*_UNAVAILABLE_ERRORS):  # Nodes with ended keys may form no majority.
                    client.publish_member_document(identity.info, _CONFIRMATION_WAIT_SECONDS)
            errors = call_nodes(partial(_install_credentials, identity))
            if identity.is_rotating:
                member_directory.store_identity(identity := identity.retire_keys())
            client = connect_nodes(*urls.values())
            status = _wait_for_confirmations(client, identity.info, timeout_seconds)
        except ConflictError:  # A node may have learned a lost version meanwhile.
            statuses = fetch_statuses()
            if identity.follow_documents(item.document for item in statuses) is identity:
                raise
            continue
        # Peers refuse the keys of the earlier call forever if a restore has lost later versions.
        needs_new_keys = not has_new_keys and status.may_be_outdated
        if not (status.diverged_documents or (needs_new_keys and status.unconfirmed_members)):
            break
        statuses = [status]
    else:
        raise ConflictError("other members have keys that identity.json lacks; repeat the command")
    unreplaced_indexes = revoked | {
        index
        for index, error in errors.items()
        if index in identity.unissued_indexes or f"of node {index} was revoked" in str(error)
    }
    missed_indexes = sorted(errors.keys() - unreplaced_indexes)
    is_complete = not (status.unconfirmed_members or missed_indexes)
    if is_complete:
        unissued_indexes = tuple(sorted(unreplaced_indexes))
        member_directory.store_identity(
            replace(identity, revoked_indexes=(), unissued_indexes=unissued_indexes)
        )
    steps = [
        f"Start node {index}, which still lacks its new keys ({errors[index]})."
        for index in missed_indexes
    ]
    if status.unconfirmed_members:
        steps.append("The nodes keep announcing the keys; `consentry health` shows to whom.")
    if revoked:
        names = ", ".join(f"{identity.name}/{index}" for index in sorted(unreplaced_indexes))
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


def _list_status_urls(
    identity: MemberIdentity, profile: Profile, revoked: Collection[int]
) -> list[str]:
    """The URLs of `profile` come last, for an identity from before a move or a resize."""
    is_resuming = identity.is_rotating or set(revoked) <= set(identity.revoked_indexes)
    excluded = {*revoked, *(identity.revoked_indexes if revoked and is_resuming else ())}
    urls = [url for index, url in enumerate(identity.api_urls) if index not in excluded]
    for index, url in enumerate(profile.urls):
        if index not in excluded and url not in identity.api_urls:
            urls.append(url)
    if not urls:
        identity.check_revocable(excluded)
    return urls


def _follow_addresses(
    identity: MemberIdentity,
    document: MemberInfo,
    revoked: Collection[int],
    is_serving: Callable[[str], bool],
) -> MemberIdentity:
    """Adopt a move or a resize that `identity` precedes, unless it has moved the node itself."""
    nodes = identity.info.nodes
    if document.version < max(identity.version, 2) or document.nodes == nodes:
        return identity
    kept_indexes = [
        index
        for index, url in enumerate(identity.api_urls)
        if len(nodes) == len(document.nodes)
        and nodes[index] not in document.nodes
        and index not in revoked
        and is_serving(url)
    ]
    return identity.follow_addresses(document, kept_indexes)


def _check_node_count(identity: MemberIdentity, document: MemberInfo) -> None:
    if document.version >= identity.version and len(document.nodes) != len(identity.endpoints):
        raise ConflictError(
            f"version {document.version} of the member's document has {len(document.nodes)} "
            f"node(s), not {len(identity.endpoints)}; stop the nodes from before the resize"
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
