# The console repeated requests to a healthy node

- **Found by:** a model-run check of the console's fixes.
- **Symptom:** With another node of the member down, two waiting downloads took all six connections for 25 s, an upload at 1.6 Mbit/s timed out, and one download was audited as three deliveries.
- **Cause:** `core/hedging.js` copied any request older than 1.5 s while any node of the member was suspected.
- **Fix:** No copy starts if the page's origin is the URL of the node that answers the probe. An upload is never copied.
- **Cost:** Behind a load balancer, an upload that reaches a paused node waits for its timeout, as in 0.6.0.
- **Open:** At any other address, such as a balancer or an alias, slow requests and downloads are still copied.
- **Test:** `tests/integration/console/test_repeated_requests.py::test_slow_request_to_a_healthy_node_is_sent_once`
