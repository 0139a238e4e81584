# Two purges under a clock that was ahead blocked every later load

- **Found by:** a model-run test of the fixes for purges. No release had it.
- **Symptom:** After the clock was set, each load failed with "part has expired".
- **Cause:** The second purge raised `collected_until` to the first one's time, which lay in the future.
- **Fix:** An earlier purge expires only once another member confirms that its time has passed.
- **Cost:** A purge that expires one may wait up to 3 s for a silent member. A member without peers still trusts its own clock.
- **Test:** `tests/simulation/tables/test_wrong_clocks.py::test_purges_under_a_clock_that_is_ahead_prevent_no_later_load`
- **Failed attempts:** None.
