"""A world whose machines run the production `Services` on simulated resources."""

import asyncio
import contextlib
import hashlib
from collections import Counter
from dataclasses import replace
from functools import cached_property
from unittest import mock

from nacl.exceptions import BadSignatureError

from consentry.consent.messages import FenceAttempts, StopAttempts
from consentry.escrow.admission import EscrowLimits
from consentry.membership.versions import MemberVersions
from consentry.node.roster_store import RosterStore
from consentry.node.services import Services
from consentry.wire import signing
from tests.support.simulator.alliance.checker import Checker
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.engine import FakeEngine
from tests.support.simulator.alliance.retention_checker import RetentionChecker
from tests.support.simulator.alliance.step_checker import observe_key_shares
from tests.support.simulator.alliance.steps import FakeStepStore
from tests.support.simulator.alliance.storage import FakeStorage, MemberStorage
from tests.support.simulator.world import ClockMachine, World, get_member_key


class _HashKey:
    """Replaces Ed25519, which would take most of a schedule's time, by a keyed hash."""

    def __init__(self, key):
        self._key = self.verify_key = key

    def __bytes__(self):
        return self._key

    def sign(self, message):
        self.signature = hashlib.blake2b(message, key=self._key).digest()
        return self

    def verify(self, message, signature):
        if self.sign(message).signature != signature:
            raise BadSignatureError


@contextlib.contextmanager
def use_hash_signatures():
    with mock.patch.multiple(signing, SigningKey=_HashKey, VerifyKey=_HashKey):
        yield


class _ObservedSigner(signing.Signer):
    def __init__(self, machine):
        member = machine.node.member
        super().__init__(member, get_member_key(member), machine.environment.roster)
        self._machine = machine

    def sign(self, document):
        signed = super().sign(document)
        world = self._machine.world
        world.checker.observe_signature(signed, document)
        world.report_event(document.tag, self._machine)
        return signed


class AllianceMachine(ClockMachine):
    services = signer = engine = None

    @cached_property
    def step_store(self):
        return FakeStepStore(self)

    @property
    def is_serving(self):
        return self.services is not None

    def boot(self):
        if not self.is_up:
            self.engine = FakeEngine(self)
            super().boot()

    def start_services(self):
        world, ledger, revoke = self.world, self.ledger, self.ledger.revoke_all

        async def revoke_observed(records, groups):
            open_records = await revoke(records, groups)
            for record in records:
                world.checker.observe_revoke(self.node.member, record)
            return open_records

        ledger.revoke_all = revoke_observed
        MemberVersions(self.environment, ledger).record_initial_version(not world.is_upgrading)
        self.roster_store = RosterStore(self.environment, self.transport, ledger)
        self.roster_store.load_local()
        self.signer = _ObservedSigner(self)
        storage = FakeStorage(self)
        self.services = Services(
            self.environment,
            self.transport,
            ledger,
            self.signer,
            self.engine,
            storage,
            storage,
            world.limits,
        )
        self.services.start()
        self._observe_fences()
        self._observe_attempts()

    def _observe_attempts(self):
        """An execution's attempt is registered directly after its workspace is created."""
        attempts = self.transport.dispatcher._handlers[StopAttempts].__self__
        register_attempt = attempts.register_attempt

        def register_observed(*arguments, **fields):
            held = register_attempt(*arguments, **fields)
            if held.attempt.kind == "execution":
                self.engine.bind_workspace(held.attempt)
            return held

        attempts.register_attempt = register_observed

    def _observe_fences(self):
        releases = self.transport.dispatcher._handlers[FenceAttempts].__self__
        fence_attempts = releases.fence_attempts

        async def fence_observed(*arguments, **options):
            receipts = await fence_attempts(*arguments, **options)
            for receipt in receipts:
                self.world.checker.observe_fence(receipt)
            return receipts

        releases.fence_attempts = fence_observed

    def handle_crash(self):
        self.services = None
        for stream in self.engine.streams:
            stream.reset()


class Alliance(World):
    def __init__(self, seed, node_counts, machine_class=AllianceMachine):
        super().__init__(seed, node_counts, machine_class)
        random = self.random
        # An owner part ranges a table of several parts over its nodes.
        self.storages = {name: MemberStorage(random.choice([1, 1, 3])) for name in node_counts}
        self.limits = EscrowLimits(8 << 30, random.choice([1, 4]), 1 << 30, 8 << 30)
        # Arrow sizes of each owner's tables
        self.staged_bytes = dict(zip(TABLES, (1200, random.choice([60, 1200])), strict=True))
        self.size_factors = {}  # By owner, where its tables have other sizes
        self.engine_versions = {}  # By node, where it differs from the usual one
        self.slow_work_probability = random.choice([0.0, 0.1, 0.3])
        self.has_proxies = False  # Whether analysts fetch with a lease, through a proxy
        self.is_upgrading = False  # Whether members start at the previous protocol version
        self.derived = {}  # By blob id
        self.step_pieces = {}  # By piece id
        self.key_sets = {}  # By the text that stands for the keys
        self.counts = Counter()
        self.retaining_contracts = {}  # The id of the one that added each piece, by piece id
        self.retention_checker = RetentionChecker(self)
        self.released_slices = Counter()  # By complete streams
        self.checker = Checker(self)
        self.event_listeners = []
        observe_key_shares(self)

    def enlarge_tables(self, owners):
        """Make runs have stages. Call this before the nodes boot."""
        factor = 1 << self.random.choice([15, 17])  # With the first, a request has several buckets
        self.limits = replace(self.limits, partition_bytes=1500 * factor)
        self.staged_bytes = {table: size * factor for table, size in self.staged_bytes.items()}
        if self.random.random() < 0.4:  # The second owner sends its rows in the first round
            self.size_factors = dict(zip(owners, (2, 1 / 64), strict=True))

    def draw_work_delay(self):
        is_slow = self.random.random() < self.slow_work_probability
        return self.random.random() * (0.4 if is_slow else 0.004)

    def sleep_in_worker(self):
        return asyncio.sleep(self.draw_work_delay())

    def report_event(self, name, *machines):
        """Tell the workload that `machines` are at a point where races matter."""
        self.loop.trace(name, *(machine.node for machine in machines))
        for listener in self.event_listeners:
            listener(name, machines)
