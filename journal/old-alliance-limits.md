# Where an old, busy alliance fails next

After the fixes for backlogs and long histories, a model-run test built each of four sizes on real nodes at 36abff0e. Each was followed by an outage, a broad revocation and a replaced node.
The cores were shared, at a load average of 30 to 155, so every time is an upper bound from one run. No data was lost, and no answer was wrong.

| Size | Outage | Revocation | Replacement |
|---|---|---|---|
| 90,000 contracts at an owner with three nodes, built on 0.6.0 | A cold start took 12 s, and a restart for the upgrade 14 to 19 s | Recorded at once. 10,800 results were deleted within 2 minutes, and the nodes were idle after 290 s | 38 s |
| 10,000 pending reviews | After 60 s, small analyses took 1 to 7 s | 0.1 s. All runs were refused after 64 s | 10 to 42 s, and then 80 to 140 s of work |
| 1,000 schedules, every 300 s | After 9 minutes, a sample of 40 was current within 73 s | 0.4 s. All were `refused` after 28 s | 11 to 13 s |
| 40 banks, analyses of 25 owners | 28 rotations while 12 banks were down all converged | 25 at once took 2.1 s | 4 s |

Only 12,000 of the 90,000 contracts ran. The others were approved and cancelled, so the ledger had 390 MiB instead of about 850. The 40 banks had one to three nodes.

## What broke

- [Members that resized together](bugs/concurrent_resizes_disconnect_members.md) stayed disconnected.
- From 40,000 to 65,000 unexpired approvals, a policy's preview outlasted the command's 30 s, and abandoned previews kept running. They now end with their client, and the command waits.
- After an upgrade, a purpose's revocation waited up to 30 s for the index of approvals.

## The next limits

1. Previews cost 0.4 to 0.7 ms of CPU time per unexpired approval. [Other scans](growth-sites.md) grow too.
2. `member resize` needs about 1.2 ms of outage per contract: 113 s here.
3. Each node seems to repeat a broad revocation's follow-up, because one pass outlasts the sweep's interval. That was not isolated.

Not tried: 90,000 executed contracts with their archive, 40 banks of five nodes, and an upgrade with pending reviews or quotas.
