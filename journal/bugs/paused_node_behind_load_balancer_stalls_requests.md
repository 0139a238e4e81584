# A paused node behind a load balancer stalled requests until their timeout

- **Found by:** a model-run review of the known issues.
- **Symptom:** With one URL, any request but a download waited for its whole timeout if its connection led to a paused node.
- **Cause:** The client hedged only between URLs, and the other nodes answered its probes.
- **Fix:** After 1 s without an answer, a client with one URL asks for `health?probe_member=true`, for which a node probes its member's other nodes. If one is silent, or an earlier check had no answer,
  it sends a copy on another connection, up to three with doubling delays. Copies share their request id. An upload first gets a second for each MB.
- **Cost:** One health request about each second per client while any request is older than 1 s, and each minute at a member with one node. While a node is down, a slow request or a long poll is sent up to four times.
  Nodes of 0.6.0 refuse the check, and the console is unchanged.
- **Test:** `test_request_through_a_load_balancer_leaves_a_paused_node` in `tests/integration/api/test_known_limits.py`, and `test_unanswered_requests.py` beside it.
- **Failed attempt:** The plain health response did not suffice, since an idle node suspects nobody: three of three tests timed out.
- **Rejected:** Copies by time alone would repeat every long deletion and slow upload at a healthy node.
