"""An identity.json that was saved during `revoke-node`, on real processes."""

from consentry.node.member_directory import MemberDirectory
from tests.integration.operations.test_keys import change_keys
from tests.support.production import Bank


def test_identity_of_an_interrupted_revocation_does_not_revoke_the_replacement(tmp_path):
    with Bank(tmp_path, "bank_a", 3) as bank:
        bank.start_nodes()
        directory = MemberDirectory(bank.member_directory)
        interrupted_identity = directory.load_identity().add_keys([2])
        directory.store_identity(interrupted_identity)
        change_keys(bank, "revoke-node", 2)
        bank.replace_node(2)
        version = directory.load_identity().info.version
        directory.store_identity(interrupted_identity)
        change_keys(bank, "rotate-keys")
        assert not directory.load_identity().info.list_revoked_nodes(version)
