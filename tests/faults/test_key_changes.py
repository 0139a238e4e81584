"""The fault run's load and checker, during key rotations, a revocation and clean restarts."""

import shutil
import time

from consentry.devtools import layout
from consentry.node.config import write_secrets
from consentry.node.member_directory import MemberDirectory
from consentry.node.provisioning import write_node_certificate
from consentry.node.roster_store import read_bootstrap_roster, write_bootstrap_roster
from tests.faults.checker.history import History
from tests.faults.checker.report import create_report
from tests.faults.harness.fault_run import PARTITION_BYTES, Load, run_with_upgrade
from tests.faults.harness.injector import record_outage
from tests.faults.harness.recorder import Recorder, read_history
from tests.faults.harness.testbed import Testbed, split_node
from tests.faults.harness.upgrades import CURRENT_PATH
from tests.support.production import run_command
from tests.support.releases import install_release

OUTAGE_SECONDS = 6


class Maintenance:
    """Has the interface of `RollingUpgrade`."""

    earlier_path = CURRENT_PATH

    def __init__(self, testbed, recorder):
        self._testbed = testbed
        self._recorder = recorder

    def upgrade_alliance(self):
        testbed = self._testbed
        first_bank, second_bank, *_ = testbed.banks
        for bank in testbed.banks:
            with self._record_fault("rotate_keys", testbed.list_nodes(bank)):
                self._change_keys(bank, "rotate-keys")

        outage = testbed.pause_nodes(testbed.list_nodes(second_bank))
        with record_outage(testbed, self._recorder, second_bank, outage):
            time.sleep(OUTAGE_SECONDS)  # The check of P5 needs calls during an outage.

        *_, stolen_node = nodes = testbed.list_nodes(first_bank)
        with self._record_fault("revoke_node", [stolen_node]):
            index = split_node(stolen_node)[1]
            self._change_keys(first_bank, "revoke-node", index)
            testbed.kill_nodes([stolen_node])
            testbed.wipe_disk(stolen_node)
            self._provision_keys(stolen_node)
            testbed.start_nodes([stolen_node])

        with self._record_fault("restart_bare_majority", nodes), testbed.stop_nodes(nodes[3:]):
            for node in nodes[:3]:
                install_release(testbed.alliance, *split_node(node), CURRENT_PATH)

    def _record_fault(self, kind, nodes):
        return self._recorder.record_interval("fault", kind=kind, nodes=nodes)

    def _change_keys(self, bank, command, *arguments):
        root = self._testbed.directory
        identity_path, directory = layout.get_identity_path(root, bank), root / f"root_{bank}"
        directory.mkdir(exist_ok=True)
        shutil.copy(identity_path, directory / "identity.json")
        options = ("--yes", "--profile", layout.get_profile_path(root, bank, "admin"))
        run_command("member", command, directory, *arguments, *options)
        shutil.copy(directory / "identity.json", identity_path)

    def _provision_keys(self, node):
        """Like `member replace-node`, but keep the testbed's configuration and roster."""
        (bank, index), directory = split_node(node), self._testbed.get_directory(node)
        identity = MemberDirectory(self._testbed.directory / f"root_{bank}").load_identity()
        write_node_certificate(directory / "node.pem", identity, index)
        write_secrets(directory, identity.get_node_secrets(index))
        members = read_bootstrap_roster(directory)
        write_bootstrap_roster(directory, [identity.info if m.name == bank else m for m in members])


def test_promises_hold_during_key_changes(tmp_path):
    recorder = Recorder(tmp_path / "history.jsonl")
    with Testbed(tmp_path / "alliance", 5, PARTITION_BYTES) as testbed:
        load = Load(seed=1, duration_seconds=30, analyses_per_second=1, wave_size=10)
        run_with_upgrade(testbed, recorder, load, Maintenance(testbed, recorder))
    report, has_passed = create_report(History(read_history(recorder.path)))
    print(report)
    assert has_passed, report
