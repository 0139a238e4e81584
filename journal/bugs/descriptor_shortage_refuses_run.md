# Two seconds without a free descriptor at one node refused a run

- **Found by:** a model-run test of limits and overload.
- **Symptom:** The run was refused with "ended its worker 3 times", although two of the owner's three nodes were healthy.
- **Cause:** The node could not receive a scanner's output file, killed the scanner, and counted that as a crash of the scan.
- **Fix:** A worker that is killed for that cause fails its call with a retryable error, which no scan, job or plan counts as
  a crash.
- **Cost:** None known; not measured.
- **Test:**
  `tests/integration/engine/test_descriptor_shortage.py::test_scan_whose_output_the_node_cannot_receive_is_retryable`
- **Failed attempts:** None.
