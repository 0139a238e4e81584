"""Prefixes, pages and counts of open records, and short digests: their results and their cost."""

import random
from unittest import mock

import pytest

from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.ledger.messages import ListTopic
from tests.unit.ledger.test_database import run_with_store


def create_records(count, seed=0):
    generator, records = random.Random(seed), []
    for index in range(count):
        digest = generator.randbytes(32).hex()
        records += [
            Record(f"contract/{digest}", b"", float(index), topic="contract"),
            Record(f"review/{digest}/a", b"", float(index), "review"),
            Record(f"review/{digest}/b", b"", float(index), "review"),
            Record(f"review/{digest}/other_group", b"", float(index), "other"),
            Record(f"review/plain.{seed}.{index}", b"", float(index), "review"),
        ]
    return records


def close_records(store, records):
    store.store_records([Record(CLOSED_PREFIX + record.key, b"", 0.0) for record in records])


def list_keys(entries):
    return [entry.key for entry in entries]


def find_contracts(store, digits):
    query = ListTopic({}, "contract", None, f"contract/{digits}", None, 2, False)
    return list_keys(store.index.find_topic_entries(query))


def test_listings_agree_with_the_full_listing_for_stored_and_pending_rows(tmp_path):
    stored, pending = create_records(40), create_records(10, seed=1)

    async def write_records(store):
        store.store_records(stored)
        close_records(store, stored[::7])

    async def compare_listings(store):
        store.store_records(pending)
        close_records(store, [*stored[:60], *stored[::3], *pending[::4]])
        index, end_sequence = store.index, store.commits.last_sequence
        expected = list_keys(index.find_open_entries("review"))
        assert index.count_open_entries("review") == len(expected) > 50
        prefixes = {record.key[:end] for record in stored + pending for end in (7, 20, 71, 72, 73)}
        for prefix in prefixes:
            keys = list_keys(index.find_open_entries("review", key_prefix=prefix))
            assert keys == [key for key in expected if key.startswith(prefix)]
        store.store_records(create_records(1, seed=2))
        keys, sequence = [], 0
        while page := index.find_open_page("review", sequence, end_sequence, 7):
            assert len(page) == min(7, len(expected) - len(keys))
            keys += list_keys(page)
            sequence = page[-1].sequence
        assert keys == expected

    run_with_store(tmp_path / "ledger.db", write_records)
    run_with_store(tmp_path / "ledger.db", compare_listings)


@pytest.mark.parametrize("digit_count", [8, 9, 32, 63])
def test_short_digest_finds_exactly_the_keys_that_start_with_it(tmp_path, digit_count):
    digits = ("89abcdef" * 8)[:digit_count]
    keys = [f"contract/{digits.ljust(64, digit)}" for digit in "0f"]
    neighbors = [f"contract/{digits[:-1].ljust(64, '0')}", f"contracts/{digits.ljust(64, '0')}"]

    async def write_records(store):
        store.store_records([Record(key, b"", 0.0, topic="contract") for key in keys + neighbors])
        return find_contracts(store, digits)

    async def read_records(store):
        return find_contracts(store, digits)

    assert run_with_store(tmp_path / "ledger.db", write_records) == keys
    assert run_with_store(tmp_path / "ledger.db", read_records) == keys


LOOKUPS = {
    "prefix": lambda store, digest: store.index.find_open_entries(
        "review", key_prefix=f"review/{digest}/"
    ),
    "page": lambda store, _: store.index.find_open_page("review", 0, 1 << 60, 2),
    "short_digest": lambda store, digest: find_contracts(store, digest[:9]),
}


@pytest.mark.parametrize("name", LOOKUPS)
def test_cost_of_a_lookup_does_not_grow_with_the_ledger(tmp_path, name):
    def count_instructions(count):
        records = create_records(count)

        async def write_records(store):
            store.store_records(records)

        async def run_lookup(store):
            counter = mock.Mock(return_value=0)
            store.commits._connection.set_progress_handler(counter, 1)
            assert LOOKUPS[name](store, records[0].key.removeprefix("contract/"))
            return counter.call_count

        run_with_store(tmp_path / f"{count}.db", write_records)
        return run_with_store(tmp_path / f"{count}.db", run_lookup)

    assert count_instructions(500) <= 1.2 * count_instructions(50)
