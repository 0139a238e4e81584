# A node that restarted daily never verified its archive

- **Found by:** a model-run test of disk faults.
- **Symptom:** A corrupt file stayed corrupt, and entered every nightly backup.
- **Cause:** The first verification came 24 hours after a start.
- **Fix:** Each start verifies the archive in the background, and a backup verifies its copy.
- **Cost:** Each start reads the whole archive; not measured.
- **Test:** `tests/simulation/ledger/test_archive_files.py::test_start_verifies_every_file`
- **Failed attempts:** None.
