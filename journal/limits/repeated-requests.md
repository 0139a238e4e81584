# When a request is repeated too early or too late

These are arguments. No alternative was built.

## The console behind a load balancer

A browser cannot see which node has a request, and a paused node looks like a slow one until it answers. While a node of the member is silent, the console can repeat a slow request,
or [wait 60 s at the paused node](../bugs/console_stalls_behind_load_balancer.md). It repeats it. A change still has one outcome, but each copy of a download is a delivery, and is audited as one.

- Probes that all reach one node do not prove an alias: a balancer in TCP mode keeps a connection at one node, and the slow request has another connection.
- A lower limit on copies frees the browser's six connections only if none of the remaining copies goes to the paused node.
- A fix needs the nodes to tell each other which requests they are serving, which is a new peer request and a new route.

Test: `test_repeated_requests.py::test_slow_request_to_a_healthy_node_is_sent_once`

## Webhooks

Retrying N failed notifications within 60 s takes N / 60 posts a second. A backlog of 10,000 needs 167 from each node, and at a receiver that hangs for the timeout of 15 s, 2,500 open connections.
That can keep a recovering receiver down, so a node makes at most five failing retries a second. A higher bound only moves the limit. Retries that succeed are not paced, and new notifications have their own queue.

Test: `test_webhook_retries.py`
