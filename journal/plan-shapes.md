# One plan per member and query shape

## Problem

Planners took a quarter of a wave's CPU time. Every member planned again for new literals, and every node bound the SQL again for new
values of a parameter inside any call.

## Options for literals

| Option | Outcome |
|---|---|
| Turn them into parameters | Not built. A parameter has other types than a literal, and flows, scan caches and steps would all need the values |
| Plan twice, and compare to find the values | Not built: it doubles the cold cost |
| Plan with sentinels, and substitute text | Chosen. The result equals the plan of the signed SQL, so no consumer changes, and equality is the test |

`contracts/shapes.py` proposes sentinels, and `planner/frontend/sentinels.py` rejects those whose values could matter. These cases needed rules:

- DuckDB narrows an integer literal to a `TINYINT` or `SMALLINT` operand only if it fits.
- The planner merges equal conditions. So equal values share a sentinel, and a value that equals another constant gets none.
- SQL can denote a sentinel without its text, as in `LIMIT 1987649999 + 1`. Occurrences in the text, syntax tree and bound plan must correspond.
- A list's length decided whether its filter crossed a join. Up to 1,000 literals now count as no node.

`python -m tests.differential.shapes` compared 12,658 requests, of which 4,370 had sentinels and 811 used a cached shape. None differed.

## Gains

`final-jobs` (70 nodes, 120 analyses with the warm-up) ran on two cores of a shared machine, with a log of planner calls. Each row is
one run and includes the changes above it. Times are noisy, and the last two rows also had other changes of the nodes.

| Change | Plans and draft checks | Parameter checks | Planners' CPU seconds in the wave |
|---|--:|--:|--:|
| None (`44d1439`) | 1,515 | 338 | 52 |
| Shapes | 1,358 | 361 | 44 |
| Fewer parameter checks, a cheaper cold plan, and one planning node with a timeout of 10 s | 1,484 | 83 | 31 |
| That timeout at 60 s | 1,134 | 101 | 26 |

Most shapes occur only once or twice in such a run. In a count over the 40-bank workload, successive waves of about 4,400 plans have
1,946, 752 and 491 new pairs of member and shape. The first wave therefore cannot reach a few percent while each member plans for itself.

In one run each of `small-cost`, literals added 43% before and 13% after. Of the latter run's two passes with literals, the first planned every shape
and cost 1.35 s per analysis, and the second 0.79 s. Those with parameters cost 0.96 and 0.94 s, so the noise is as large as that 13%.

## What failed

| Idea | Result |
|---|---|
| One node plans for its member (`bench/alternatives/planning_node.patch`) | The last two rows: more calls, or a sixth fewer. It adds a request and a dependency on one node, whose faults were not timed |
| Bind without DuckDB's optimizer | A quarter faster per call, but 16 of 772 plans listed their fragments or column uses in another order. With it, a cold plan fell from 26 to 21 ms |
| A higher threshold of the garbage collector | No gain |
| The guess that process starts matter | A start takes 6 ms, and a first plan 7 ms more than later ones: 3% together |

The cold plan's profile is flat, and DuckDB's calls are 40% of it.
