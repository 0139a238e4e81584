"""Policies with a quota."""

from unittest import mock

from msgspec.structs import replace

from consentry.policy.quotas import Quota
from tests.support.simulator.alliance import users
from tests.support.simulator.alliance.workload import INITIAL_POLICY


async def apply_quota(workload, member, **limits):
    policy = replace(users.create_policy(INITIAL_POLICY), quotas=(Quota(**limits),))
    with mock.patch.object(users, "create_policy", return_value=policy):
        await workload.officers[member].apply_policy(INITIAL_POLICY)
