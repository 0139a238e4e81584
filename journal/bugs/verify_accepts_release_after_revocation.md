# `audit verify` accepted releases that contradict the other records

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A resealed export verified with a release a day after its revocation, with another row filter, or with
  another destination of a `target_size`.
- **Cause:** None of these was compared.
- **Fix:** All three are. An export carries the acknowledgments that cover its releases as evidence.
- **Cost:** An export fails if the clocks of the member's nodes differed by over an hour around a revocation. The
  message says so.
- **Test:** `tests/unit/audit/test_resealed_exports.py::test_release_long_after_its_revocation_is_reported`
- **Failed attempts:** The time of the revocation itself proves nothing, since a paused node can record it late.
