import pytest

import consentry
from tests.support.api.stubs import StubMember


@pytest.fixture
def member(tmp_path):
    member = StubMember(tmp_path / "member")
    yield member
    member.stop()


@pytest.fixture
def client(member):
    with consentry.connect(member.get_profile()) as client:
        yield client
