# A release after an acknowledgment, in an audit export

`audit verify` allows an hour in two cases. In each, an intact export has the same records as one with a late release, so a stricter check fails intact exports for good.

| Case | The intact export | Attempt |
|---|---|---|
| No recorded bytes, at a member with several nodes | A node is cut off, misses the revocation, logs a release that no majority accepts, and crashes before it records that. The record spreads after its restart | Applying the bound to every release failed that export in the simulator, with a delay of 60 s and no byte sent |
| An acknowledgment of 0.6.0, which has only its time | The clock was set back between the release and the revocation | Five minutes failed a real export of 0.6.0, and [were undone](../bugs/audit_verify_accepts_late_release.md) |

A second record that the first byte waits for would show that a release had passed its guard. It was not built: it doubles the ledger rounds before each stream, and that guard already refuses a late release.
Against an exporter it proves nothing, since the exporter can omit it like the byte count.

Tests: `test_audit_order.py::test_export_verifies_with_a_late_release_that_never_started`, and the expected failures in `tests/unit/audit/test_release_order.py`
