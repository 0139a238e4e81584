"""Upgrades a testbed one node at a time. A release is identified by its PYTHONPATH."""

import subprocess
import time
from pathlib import Path

from tests.faults.harness.injector import record_outage
from tests.faults.harness.testbed import HOOK_DIRECTORY, split_node
from tests.support.releases import install_release

CURRENT_PATH = str(HOOK_DIRECTORY)
_OUTAGE_SECONDS = 6
_REPOSITORY = Path(__file__).parents[3]


def export_commit(commit, directory):
    """Write the package and the node hooks of `commit` to `directory`, and return their path."""
    names = ["src", str(HOOK_DIRECTORY.relative_to(_REPOSITORY))]
    archive = subprocess.check_output(["git", "archive", commit, *names], cwd=_REPOSITORY)
    directory.mkdir()
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    return ":".join(str(directory.resolve() / name) for name in names)


class RollingUpgrade:
    def __init__(self, testbed, recorder, earlier_path, later_path):
        self._testbed = testbed
        self._recorder = recorder
        self.earlier_path = earlier_path
        self._later_path = later_path

    def upgrade_alliance(self):
        """The first bank finalizes alone. The second rolls back. Then the banks are all mixed."""
        testbed = self._testbed
        first_bank, *other_banks = testbed.banks
        self._restart_nodes("upgrade", testbed.list_nodes(first_bank), self._later_path)
        self._finalize_upgrade(first_bank)
        self._restart_nodes("upgrade", testbed.list_nodes(other_banks[0]), self._later_path)
        outage = testbed.pause_nodes(testbed.list_nodes(first_bank))
        with record_outage(testbed, self._recorder, first_bank, outage):
            time.sleep(_OUTAGE_SECONDS)  # The check of P5 needs calls during an outage.
        self._restart_nodes("downgrade", testbed.list_nodes(other_banks[0]), self.earlier_path)
        nodes = sorted(testbed.list_nodes(*other_banks), key=lambda node: split_node(node)[1])
        self._restart_nodes("upgrade", nodes, self._later_path)
        for bank in other_banks:
            self._finalize_upgrade(bank)

    def _restart_nodes(self, kind, nodes, python_path):
        for node in nodes:
            with self._recorder.record_interval("fault", kind=kind, nodes=[node]):
                install_release(self._testbed.alliance, *split_node(node), python_path)

    def _finalize_upgrade(self, bank):
        status = self._testbed.alliance.connect(bank, "admin").finalize_upgrade()
        assert status.active_version == status.target_version, status
