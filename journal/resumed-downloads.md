# Resumed downloads

After a gateway failed, the client requested the whole result again and discarded what it had. A 1 GB download so started from byte 0.

The request now has an `offset`. It is an ordinary fetch with fresh permits, and the gateway starts at the chunk of the client's last byte, because
the next one may not exist. When a gateway is killed halfway through 80 MB, the second delivery has under 55% of the bytes. An HTTP `Range` was not
used: it needs the total length in the response, which the gateway does not know.

Behind one load balancer, the client's probes reach the other nodes, so a paused gateway never looked silent. Four lease renewals of 10 s each had to
fail first, and a request that was routed to the paused node waited for the whole timeout. With one URL, the client now leaves a download that is silent
for 5 s. That limit doubles each time, so a slow node still finishes. The test behind HAProxy takes 13 s, including the run. With several URLs,
probes remain the detector, since they tell a slow node from a paused one. Other requests
[are hedged](bugs/paused_node_behind_load_balancer_stalls_requests.md). The console has neither change.
