# Nothing showed that a policy had dropped the escrow which holds a result

- **Found by:** a model-run test of approvals and revocations.
- **Symptom:** Fetches were refused, but the preview had ended no contract, and the run stayed `ready`.
- **Cause:** Neither compared the result's escrow with those of the renewed approval.
- **Fix:** The status does. The preview lists a contract if a dropped escrow has had one of its permits.
- **Cost:** The preview reads the audit records of each such contract.
- **Test:** `tests/simulation/alliance/test_revocation_statuses.py::test_preview_and_status_show_a_dropped_escrow`
- **Failed attempts:** None.
