# A half-connected gateway added over 2 s to a small analysis

- **Found by:** the reference benchmark's `half_connected` fault, at the requester's gateway.
- **Symptom:** The first analysis after the fault took up to 3.5 s. With no brief connection, it took about 1.3 s.
- **Cause:** A node counts as isolated once its three most recently heard peers are unreachable. Under this fault, a new connection works for up to 0.25 s. The driver's own hedges
  open such connections, and each one replaced a witness and delayed the verdict by 0.9 s. The client's confirmation then grew with the request's age.
- **Fix:** The node keeps the witnesses that were late, for 3 s. While all of them are unreachable, it pings its newer peers at every check, and is isolated once those are 0.1 s late at two checks.
- **Result:** 60 faults for each version, in nine concurrent pairs of alliances with 5 banks of 3 nodes, on six shared cores. Before, 20 analyses took over 2.1 s, and the slowest 3.51 s. Now none does, and the slowest
  takes 2.02 s, including its own time. So the margin is thin. In three pairs of benchmark runs, the slowest took 1.34, 1.13 and 2.60 s before, and 1.41, 1.27 and 1.23 s after.
- **Cost:** For up to 3 s after peers of three members fail together, up to 30 more pings a second, and a silence of about 0.3 s from all other members counts as isolation.
  A wave of 120 analyses on saturated cores released no row twice with either version, also with one node of every bank paused.
- **Test:** `tests/unit/runtime/test_isolation.py`
- **Rejected:** Fixed witnesses, or ignoring young connections. If the three witnesses share a failed host, a healthy node would report that it is impaired.
