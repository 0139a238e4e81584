"""The tests of a module share one alliance and one history, which is checked after each test."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.faults.harness.fault_run import ROW_COUNT
from tests.faults.harness.recorder import Recorder
from tests.faults.harness.testbed import Testbed
from tests.faults.harness.users import Users
from tests.faults.scenarios import SlowDownload, assert_no_violation
from tests.support.namespaces import enter_mount_namespace

enter_mount_namespace()  # At collection, before any test has started a thread


@pytest.fixture(scope="module")
def bank_count():
    return 5


@pytest.fixture(scope="module")
def partition_bytes():
    return None


@pytest.fixture(scope="module")
def testbed(tmp_path_factory, bank_count, partition_bytes):
    with Testbed(tmp_path_factory.mktemp("testbed"), bank_count, partition_bytes) as testbed:
        testbed.mount_tmpfs("bank_02/0")
        testbed.start()
        yield testbed


@pytest.fixture(scope="module")
def retaining_banks():
    return ()


@pytest.fixture(scope="module")
def module_users(testbed, retaining_banks):
    recorder = Recorder(testbed.directory / "history.jsonl")
    users = Users(testbed.alliance, recorder, seed=1, retaining_banks=retaining_banks)
    users.set_up_banks(ROW_COUNT)
    return users


@pytest.fixture
def users(testbed, module_users):
    yield module_users
    testbed.wait_until_serving(testbed.nodes)
    assert_no_violation(testbed, module_users)


@pytest.fixture
def hidden_host_load(testbed):
    with testbed.hide_host_load():
        yield


@pytest.fixture
def executor():
    with ThreadPoolExecutor(64) as executor:
        yield executor


@pytest.fixture
def start_download(module_users, executor):
    downloads = []

    def start(*arguments):
        downloads.append(SlowDownload(executor, module_users, *arguments))
        return downloads[-1]

    yield start
    for download in downloads:
        download.finish()
