# A replacement reported `ready` without an archive file

- **Found by:** a model-run test of disk faults.
- **Symptom:** A node without room for the file was `ready`, with no message.
- **Cause:** The first pass ended the state `recovering`, whatever its outcome.
- **Fix:** The node stays `recovering` until it has each file, or every node has answered that it has no intact copy.
- **Cost:** A node that lacks a lost file stays `recovering` while any peer is unreachable.
- **Test:** `tests/simulation/ledger/test_archive_files.py`
- **Failed attempts:** None.
