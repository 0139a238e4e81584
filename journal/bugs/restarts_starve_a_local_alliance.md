# Restarts starve the other nodes of a local alliance

- **Found by:** the kernel's scheduling counters, in the [20-minute fault run on ten cores](../long-fault-runs.md#ten-cores).
- **Symptom:** Most timeouts of the failed run were at one bank: 510 approvals and 77 revocations. In a repetition, the busy nodes of the first start ran for 9% to 18% of the time,
  and waited for a core for 78% to 91%. Restarted ones ran for up to 38%, and most waited for 16% to 52%.
- **Cause:** Each restart had a session of its own, and Linux (`sched_autogroup_enabled`) divides busy cores equally between sessions. After 20 restarts, all other nodes together were entitled to a 22nd of the cores.
  The workers' niceness counts only within a session, too. Nodes on machines of their own are not affected.
- **Fix:** While any node runs, a launch stays in the caller's session, with a process group of its own. So one caller's restarts make two groups instead of dozens.
- **Cost:** Restarted nodes compete with their caller by thread. The two groups still get equal shares, whatever their sizes.
- **Test:** `test_nodes_are_killed_restarted_stopped_and_started_again` counts the sessions.
- **Rejected:** A session per node needs a fork server per node, since a worker joins its node's process group. Restarts by the first supervisor need a command channel.
  A niceness per session would starve a restarted node beside any other busy program.
