# Full size, on the way to 0.6.0

## The question for real hosts

On 32 cores, a wave is limited by CPU time, and has no links. At full size, hosts and links were a third busy under 0.5.0. So one machine
cannot show which queue makes a small analysis wait there, or whether the savings of CPU time shorten it. Five hosts would show the
largest bank's links, but not the placement over 40 escrows. This needs the whole testbed, once for each release.
