# An owner went on sending rows after an acknowledged revocation of a rule or escrow

- **Found by:** a model-run test of races between requests.
- **Symptom:** After a policy change and a renewal of the approval, revoking the new rule listed the contract as covered. 51 MB then left the owner.
- **Cause:** A permit's record and its release guard had only the scopes of the decision at its issue, and a renewal adds scopes.
- **Fix:** A revocation of a rule, escrow or counterparty also reads the latest decision of each open permit's contract and origins. A renewal that adds scopes first appends a marker under their guard, which the revocation lists with the permits. The release guard has the renewed scopes.
- **Cost:** One more ledger read in those revocations, and two more appends in a renewal that adds a scope. Not measured.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_revocation_covers_permit_from_before_renewal`
- **Failed attempts:** None.
