# A flipped bit in a scan's output changed a result

- **Found by:** a model-run test of disk faults.
- **Symptom:** The run delivered a wrong sum.
- **Cause:** The stream's checksum began with what the sender read from the disk.
- **Fix:** The scanner gives each segment a checksum before it writes it. The sender and the scan cache verify that.
- **Cost:** One more hash at each end of the file, and 18 bytes per segment on the wire; not measured.
- **Test:** `tests/integration/engine/test_temporary_files.py::test_corrupt_scan_output_is_neither_sent_nor_reused`
- **Failed attempts:** None.
