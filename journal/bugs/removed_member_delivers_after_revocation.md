# A removed member delivered a whole result after an acknowledged revocation

- **Found by:** a model-run test of races between requests.
- **Symptom:** After `roster remove` and `revoke --counterparty`, a client at the removed member read 54 MB.
- **Cause:** The removal closed the member's permits at once, although it was running and had not been asked to stop.
- **Fix:** A removed member is asked like any other, on outgoing connections that serve one call each. Its removal counts as evidence only after 3 s without a sufficient answer. `roster remove` closes the permits that involve the member, and names those that stayed unconfirmed.
- **Cost:** Removing a silent member that has open permits takes 3 to 5 s. The reply has the new field `unconfirmed_permits`.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_removal_stops_download`, `::test_revocation_stops_download_of_removed_members`
- **Failed attempts:** None.
