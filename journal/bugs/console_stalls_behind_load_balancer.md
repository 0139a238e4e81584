# A paused node behind a load balancer stalled the console

- **Found by:** a model-run test of the clients behind HAProxy.
- **Symptom:** A request that reached the paused node waited for its timeout of 60 s, although other nodes answered at the same address.
- **Cause:** The console sent each request once, and its probes of `health/live` were answered by the other nodes.
- **Fix:** `core/hedging.js` follows the Python client. After 1.5 s without a response it asks `health?probe_member=true`, and if a node is silent, it sends up to
  three copies with the same request id. Each copy of a download has its own fetch id, lease and receipt. A script's request cannot be copied, so the console loads
  all pages after the sign-in, and replaces a result worker that has not loaded.
- **Cost:** One probe per 2 s while any request is over 1.5 s old. The scripts of all the user's pages are revalidated once per page load.
- **Test:** `tests/integration/console/test_status_messages.py::test_requests_through_a_load_balancer_leave_a_paused_node`,
  `tests/integration/console/test_status_messages.py::test_download_through_a_load_balancer_leaves_a_paused_node`
- **Failed attempts:** Replacing the worker under the same URL stalled 6 of 16 downloads for over 30 s. Chromium does not cancel a terminated worker's request for its
  script, and later requests for that URL wait for it. With a new query string for each replacement, 32 of 32 downloads finished, in tests of at most 8.4 s.
- **Limit:** No script runs before the page has loaded, and a balancer that distributes each request sends one of the worker's ten files to the paused node
  every time. So loading the page or a result needs the balancer's health check.
