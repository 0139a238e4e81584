# Runs over long text skipped the escrow's `disk` queue

- **Found by:** a model-run test of the executor's limits.
- **Symptom:** Forty runs over 960-byte values staged 1.5 GiB where 1 GiB was admitted, and up to seven were refused.
- **Cause:** An owner took no sample if the output was small at 20 bytes per value, and the escrow did not count what arrived beyond an estimate.
- **Fix:** The bound uses the columns' uncompressed sizes in a part's footer. The parts' stored size, tried first, misses text that compresses well.
  Inputs beyond their estimate make later jobs wait. The forty runs now stage 641 MiB.
- **Still open:** Runs that start together are not held back if their estimates are far too low, as when a filter's rows all lie outside the sample. A stream cannot be paused.
- **Cost:** A scan with a text output reads one cached footer. That was not timed.
- **Test:** `test_scan_costs.py::test_estimate_of_a_scan_includes_long_text`, `test_admission.py::test_inputs_beyond_their_estimate_count_against_the_disk`
