"""Prefixes, pages and counts of open records, and short digests: their results and their cost."""

import random
from unittest import mock

import pytest

from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.ledger.messages import ListTopic
from consentry.ledger.storage import open_cache
from consentry.ledger.storage.checksums import compute_checksum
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


@pytest.mark.parametrize("count", [20, 200])
def test_repeated_listing_of_a_large_group_reads_no_row(tmp_path, count):
    records = create_records(count)

    async def write_records(store):
        store.store_records(records)

    async def list_twice(store):
        def list_records():
            return list(map(store.index.load_record, store.index.find_open_entries("review")))

        first = list_records()
        close_records(store, first[:1])
        with mock.patch.object(store.commits, "_connection", None):
            assert list_records() == first[1:]
        assert len(first) == 3 * count

    run_with_store(tmp_path / "ledger.db", write_records)
    run_with_store(tmp_path / "ledger.db", list_twice)


@pytest.mark.parametrize("seed", range(3))
def test_cached_listings_follow_openings_replacements_and_closures(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(open_cache, "GROUP_SIZE_MIN", 6)
    monkeypatch.setattr(open_cache, "GROUP_SIZE_MAX", 12)
    generator = random.Random(seed)

    async def compare_listings(store):
        index, cache, cached_count = store.index, store.index._open_cache, 0
        for step in range(600):
            key = f"permit/{step // 8 + generator.randrange(40)}"
            record = Record(key, generator.randbytes(2), generator.random(), generator.choice("ab"))
            if generator.random() < 0.1:
                close_records(store, [record])
            else:
                store.store_records([record])
            close_records(store, [Record(f"permit/{step // 8 - 1}", b"", 0.0)])
            if step % 20 == 0:
                await store.commits.resolve_when_synced()
                store.commits._checkpoint_synced_log()
                await store.commits._wait_for_checkpoint()
            entries = index.find_open_entries("a", "b")
            assert entries == index._read_open_entries(["a", "b"], "")
            for entry in entries:
                assert compute_checksum(index.load_record(entry)) == entry.checksum
            assert cache.records.keys() <= {entry.sequence for entry in entries}
            cached_count += bool(cache.records)
        assert cached_count > 100

    run_with_store(tmp_path / "ledger.db", compare_listings)
