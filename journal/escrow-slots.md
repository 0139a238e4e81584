# Job slots at an escrow

[Queues by job size](placement.md) have since replaced these slots.

## Problem

In a wave of 300 on 2-core machines, the slowest analyses waited 3 to 6 s between approval and result.
A node admitted as many jobs as it has compute workers, but a job holds its slot while it waits for
permits and inputs too: two round trips between banks, in which its worker is idle.

## Change

A node admits four jobs per worker. The worker pool still bounds computation and therefore memory. The
queue before a job overflows to the next node shrank by as much, so that point is unchanged.

## Measured

Two escrows of three nodes with `job_count = 2`, one with each setting, took bursts alternately, four
times after a warm-up. A patch added 60 ms to each permit round in place of the wide-area delay. The
shared machine's load average was 60 to 80, so the figures are noisy. Results were not compared.

| Burst | One slot per worker, s | Four, s |
|---|---|---|
| 24 analyses | 1.87, 1.43, 1.54, 1.58 | 1.50, 1.16, 1.51, 1.27 |
| 96 analyses | 5.46, 4.49, 5.84, 4.97 | 6.02, 3.25, 4.47, 2.85 |

Seven of eight pairs were faster, by 11% and 26% in the medians. It was not measured on separate
machines. The cost is that up to three jobs per worker wait for it in arrival order, not by member.

## Long jobs on one node

On [real machines](real-machines.md), the slowest analyses waited at one escrow. Runs meet on one node until it is
full, and it counted as full only during a transfer larger than a slot's memory. Jobs somewhat below that size shared
its two cores while the other nodes were idle, and two of them kept small jobs from any worker.

An escrow of three nodes reproduced this on one machine, with each node pinned to 2 cores and limited to 2 jobs. It
took 6 self-joins of 2 GB of tables at random times within 13 s, and 5 small analyses a second. The variants alternated, and
each pair had the same arrivals. Results were not compared.

| Variant | Slowest large analysis without, s | With, s |
|---|---|---|
| Every job avoids a node that computes a large one | 7.69, 5.37, 6.58 | 8.95, 3.96, 5.41 |
| **A long job avoids a node that has one** | 7.84, 6.13, 5.51 | 5.98, 3.58, 4.62 |

The first variant acts too late for jobs that are staged together. In the second, a job is long if three times the
stored size of its columns exceeds a slot's memory. That is known after the permits and before any release, so a move costs
one round of permits. The large analyses' medians fell from 6.5, 4.9 and 3.6 s to 4.3, 3.0 and 2.9 s.

Small jobs avoid a node only once long jobs could occupy all its workers. Their p90 stayed at 0.11 to 0.19 s; the
wait of 2 s appeared in two of the first variant's six runs, one with and one without it. Neither variant ran on separate machines.
