import stat

import pytest

from consentry.model.errors import ConflictError, InvalidRequestError, NotFoundError
from consentry.model.membership import read_member_file
from consentry.node.backup import copy_node_directory
from consentry.node.config import load_config, load_secrets
from consentry.node.member_directory import MemberDirectory
from consentry.node.provisioning import Endpoint, create_member

ENDPOINTS = [Endpoint(host, 7400, 7401, 7402) for host in ("10.0.0.1", "fd00::2", "node.example")]


@pytest.fixture
def member(tmp_path):
    member_directory = MemberDirectory(tmp_path / "member")
    member_directory.initialize("bank_01", ENDPOINTS)
    return member_directory


def test_node_directory_matches_the_member(member):
    identity = member.load_identity()
    config = load_config(member.get_node_directory(1))
    assert (str(config.node), config.listen.api_address) == ("bank_01/1", "[fd00::2]:7402")
    assert load_secrets(config.directory) == identity.get_node_secrets(1)
    assert read_member_file(member.member_file_path) == identity.info


def test_only_public_files_are_readable_by_others(member, tmp_path):
    member.replace_node(0, tmp_path / "replacement", None)
    copy_node_directory(member.get_node_directory(0), tmp_path / "backup")
    shared_paths = [
        path for path in tmp_path.rglob("*") if stat.S_IMODE(path.stat().st_mode) & 0o77
    ]
    assert sorted(path.name for path in shared_paths) == ["ca.pem", "member.json"]


def test_no_node_holds_the_authority_key(member):
    key_line = member.load_identity().authority.key_pem.splitlines()[2].encode()
    paths = [path for path in member.path.rglob("*") if path.is_file()]
    assert [path.name for path in paths if key_line in path.read_bytes()] == ["identity.json"]


def test_existing_directories_are_never_overwritten(member):
    identity = member.load_identity()
    with pytest.raises(ConflictError, match="not empty"):
        member.initialize("bank_01", ENDPOINTS)
    with pytest.raises(ConflictError, match="not empty"):
        member.replace_node(0, member.get_node_directory(0), Endpoint("10.0.0.9", 1, 2, 3))
    with pytest.raises(ConflictError, match="not empty"):
        copy_node_directory(member.get_node_directory(0), member.get_node_directory(1))
    assert member.load_identity() == identity


@pytest.mark.parametrize(
    ("name", "endpoints", "expected_message"),
    [
        ("Bank One", ENDPOINTS, "invalid name"),
        ("alliance", ENDPOINTS, "reserved"),
        ("bank_01", ENDPOINTS[:2], "1, 3 or 5 nodes, not 2"),
        ("bank_01", [*ENDPOINTS[:2], Endpoint("10.0.0.1", 7402, 7403, 7404)], "7402 is used 2"),
    ],
)
def test_invalid_member_is_refused(name, endpoints, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        create_member(name, endpoints)


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ("format_version = 1", "format_version = 2", "format_version is 2"),
        ("index = 0", "index = 3", "index=3"),
        ("index = 0", "index = ", "line 3"),
        ("[listen]", 'trusted_proxies = ["ingress"]\n[listen]', "trusted_proxies.*'ingress'"),
        ('"10.0.0.1:7400"', '"10.0.0.1"', "expected host:port"),
        ("[listen]", "[limits]\nmemory_byte = 1\n[listen]", "did you mean 'memory_bytes'"),
        ("[listen]", "[limits]\njob_count = 0\n[listen]", "limits.job_count"),
        ("[listen]", "[thresholds]\nhop_count_max = 0\n[listen]", "thresholds.hop_count_max"),
    ],
)
def test_invalid_configuration_names_the_cause(member, old, new, expected_message):
    path = member.get_node_directory(0) / "node.toml"
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(InvalidRequestError, match=expected_message):
        load_config(path.parent)


def test_trusted_proxies_are_addresses_or_networks(member):
    path = member.get_node_directory(0) / "node.toml"
    path.write_text(f'trusted_proxies = ["10.0.1.0/28", "fd00::5"]\n{path.read_text()}')
    addresses = ["10.0.1.15", "10.0.1.16", "fd00::5", "fd00::6"]
    trusted_addresses = filter(load_config(path.parent).is_trusted_proxy, addresses)
    assert list(trusted_addresses) == ["10.0.1.15", "fd00::5"]


def test_empty_directory_is_not_a_new_node(tmp_path):
    with pytest.raises(NotFoundError, match="not a node directory"):
        load_config(tmp_path)


def test_replacement_opens_no_file_of_another_node(member, tmp_path):
    # Like a file that a running node deletes, this one is listed but cannot be opened.
    (member.get_node_directory(1) / "temporary").symlink_to(tmp_path / "deleted")
    identity = member.replace_node(0, tmp_path / "replacement", Endpoint("10.0.0.9", 1, 2, 3))
    assert member.load_identity() == identity


def test_document_stays_within_its_limits_after_many_rotations(tmp_path):
    identity = create_member("bank", [Endpoint(f"10.0.0.{i}", 1, 2, 3) for i in range(5)])
    for _ in range(45):
        identity = identity.add_keys([1]).retire_keys()
    MemberDirectory(tmp_path).store_identity(identity)
    assert len(read_member_file(tmp_path / "member.json").keys) == 200
