# A peer on 0.6.0 adopted a document from a rolled-back `identity.json`

- **Found by:** a model-run test of the fixes to the operator's tools.
- **Symptom:** The nodes and `identity.json` were rolled back across two rotations. A repeated `rotate-keys` exited with 0, no hold started,
  and a revoked table was released.
- **Cause:** A member compared its document with the peer's only after a hold or a conflict. An undetected rollback has no hold, and 0.6.0
  reports no conflict. After the version's jump, the peer adopted a document without the witnesses' keys.
- **Fix:** Every announcement follows a comparison, and is dropped if the document was replaced meanwhile. The keys are then merged, and the witnesses
  verify. A peer on 0.6.0 can still fetch the diverged document itself before the merge. No hold starts then, but
  [the lists are restored](unverified_witness_hides_lost_revocations.md).
- **Cost:** One more request and one more document for each announcement. The request omits other members' documents, whose adoption could delay a
  node's revocation by 6 s.
- **Test:** `tests/simulation/membership/test_unverified_witnesses.py::test_member_compares_documents_before_each_announcement`
- **Rejected option:** Removing the jump. A member would again need one rotation for each lost one, and the first higher version would be adopted in the same way.
