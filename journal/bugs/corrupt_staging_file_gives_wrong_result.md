# A flipped bit in a staged input changed a result

- **Found by:** a model-run test of disk faults.
- **Symptom:** The run delivered a wrong sum.
- **Cause:** Jobs mapped staged inputs, the outputs of stages and the inputs of functions without verifying them.
- **Fix:** Each has checksums from before its write. A job verifies them after it has read them, so a mismatch replaces
  its result or refusal by a retry. The fifth mismatch refuses the run.
- **Cost:** One more read and hash of each input; not measured.
- **Test:** `tests/integration/engine/test_temporary_files.py`
- **Failed attempts:** None.
