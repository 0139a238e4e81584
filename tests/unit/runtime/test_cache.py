"""The cache evicts by total size, in order of last use."""

from consentry.runtime.cache import LruCache


def test_least_recently_used_values_are_evicted_until_the_new_one_fits():
    cache = LruCache(6)
    for key in "abc":
        cache.put(key, key.upper(), 2)
    assert cache.get("a") == "A"
    cache.put("d", "D", 3)
    assert [cache.get(key) for key in "abcd"] == ["A", None, None, "D"]


def test_replaced_value_no_longer_counts():
    cache = LruCache(2)
    for key in "abbb":
        cache.put(key, None)
    assert "a" in cache
    assert "b" in cache
