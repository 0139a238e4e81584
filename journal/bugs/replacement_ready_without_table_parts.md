# Replacements reported `ready` without their table parts

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The new disks had no room for a part. After the third replacement, the table was lost.
- **Cause:** The start tried each missing file once, and discarded the errors.
- **Fix:** The node stays `recovering`, with the error in its health message, until it has each part and result, or
  every node has answered that it has no copy.
- **Cost:** A node that lacks a lost file stays `recovering` while any peer is unreachable.
- **Test:** `tests/simulation/tables/test_restoring.py`
- **Failed attempts:** None.
