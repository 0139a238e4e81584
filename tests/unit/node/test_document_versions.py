"""No version of a member's document loses a key or its end, also after a restore of the root."""

import subprocess
import sys
from pathlib import Path
from random import Random

import msgspec
import pytest

from consentry.client.audit_verification import _adopt_documents
from consentry.model.documents import DOCUMENT_BYTES_MAX
from consentry.model.identity import Roster
from consentry.model.membership import (
    KEY_COUNT_MAX,
    are_diverged,
    is_successor,
    retain_expiring_keys,
)
from consentry.node.member_directory import MemberDirectory
from consentry.node.provisioning import Endpoint, create_member
from consentry.wire.audit_export import HeaderLine
from tests.support.audit_trail import Trail

ENDPOINTS = [Endpoint(f"10.0.0.{index}", 1, 2, 3) for index in range(5)]


def apply_random_changes(identity, random):
    for _ in range(random.randint(1, 4)):
        node_count = len(identity.endpoints)
        identity = random.choice(
            [
                identity.add_keys(),
                identity.add_keys().retire_keys(),
                identity.add_keys([random.randrange(node_count)]).retire_keys(),
                identity.resize(ENDPOINTS[: 8 - node_count]),
            ]
        ).move_node(0, ENDPOINTS[0])
    return identity


@pytest.mark.parametrize("seed", range(20))
def test_rotation_succeeds_both_of_two_diverged_documents(seed):
    random, backup = Random(seed), create_member("bank_01", ENDPOINTS)
    lost, restored = (apply_random_changes(backup, random) for _ in range(2))
    assert is_successor(lost.info, backup.info)
    assert is_successor(restored.info, backup.info)
    assert are_diverged(lost.info, restored.info)
    merged = restored.follow_documents([lost.info]).add_keys()
    for identity in (merged, merged.retire_keys()):
        assert is_successor(identity.info, lost.info)
        assert is_successor(identity.info, restored.info)
    assert merged.follow_documents([lost.info, restored.info, backup.info]) is merged


def test_lost_key_still_verifies_if_a_later_one_has_its_id():
    backup = create_member("bank_01", ENDPOINTS)
    lost, restored = (backup.add_keys().retire_keys() for _ in range(2))
    roster = Roster([restored.follow_documents([lost.info]).add_keys().retire_keys().info])
    for key in lost.keys:
        assert roster.find_key("bank_01", key.key_id) == (key.verify_key, "retired")


def test_rotations_continue_beyond_the_key_limit():
    first = create_member("bank_01", ENDPOINTS)
    identity = first.skip_lost_versions()
    for _ in range(KEY_COUNT_MAX // len(ENDPOINTS) + 2):
        previous, identity = identity, identity.add_keys().retire_keys()
    assert is_successor(identity.info, first.info)
    assert not is_successor(previous.add_keys().add_keys().add_keys().info, identity.info)
    batches = list(identity.iter_sealed_credentials(0))
    assert sum(len(batch.ciphertexts) for batch in batches) == KEY_COUNT_MAX // len(ENDPOINTS)
    assert max(len(msgspec.json.encode(batch)) for batch in batches) < DOCUMENT_BYTES_MAX

    roster = Roster([first.info])  # As `audit verify` builds it from the first member file
    _adopt_documents([identity.info], {"bank_01": {first.info.verify_key: roster}})
    assert all(roster.find_key("bank_01", key.key_id) for key in (*first.keys, *identity.keys))


@pytest.mark.parametrize("misses_versions", [False, True])
def test_export_verifies_with_a_key_that_neither_the_file_nor_the_latest_document_lists(
    misses_versions,
):
    identity, documents = create_member("bank_01", ENDPOINTS), []
    for _ in range(3 * KEY_COUNT_MAX // len(ENDPOINTS)):
        documents.append(identity.info)
        identity = identity.add_keys().retire_keys()
    if misses_versions:
        documents = [documents[0], documents[1], documents[60], documents[-1]]
    trail = Trail()
    exporter_roster = trail.log._environment.roster
    exporter_roster.former_members["bank_09"] = documents[-1]
    for document in (documents[-1], *documents):  # In the order of a node's start
        retain_expiring_keys(exporter_roster, document)
    header = msgspec.json.decode(trail.export_lines()[0], type=HeaderLine)
    assert len(header.documents) <= 6

    for member_file in (documents[0], documents[len(documents) // 2], documents[-1]):
        roster = Roster([member_file])
        _adopt_documents(header.documents, {"bank_01": {member_file.verify_key: roster}})
        for key in (key for document in documents for key in document.keys[-len(ENDPOINTS) :]):
            verify_key, state = roster.find_key("bank_01", key.key_id)
            assert verify_key == key.verify_key
            # The member file cannot show whether a key that it has dropped was revoked.
            assert (state == "revoked") == (key.first_version < member_file.keys[0].first_version)


def test_concurrent_command_cannot_change_the_identity(tmp_path):
    member = MemberDirectory(tmp_path / "member")
    member.initialize("bank_01", ENDPOINTS)
    command = [Path(sys.executable).with_name("consentry"), "member", "replace-node", member.path]
    command += ["0", "--node", "10.0.0.9", "--output", tmp_path / "node"]
    with member.lock_identity() as identity:
        result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, member.load_identity()) == (1, identity)
    assert "another `consentry member` command" in result.stderr


def test_replacement_and_renewal_issue_the_key_of_a_revoked_index(tmp_path):
    member = MemberDirectory(tmp_path / "member")
    revoked = member.initialize("bank_01", ENDPOINTS).add_keys([3, 4]).retire_keys()
    member.store_identity(revoked)
    replaced = member.replace_node(3, tmp_path / "node_3", None)
    assert replaced.revoked_indexes == replaced.unissued_indexes == (4,)
    assert revoked.follow_documents([replaced.info]) is not revoked  # A backup is now outdated.
    member.renew_certificates()
    assert member.load_identity().unissued_indexes == ()
