# Job slots at an escrow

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
