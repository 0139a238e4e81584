"""Runs a large job as stages of tasks on all nodes of the escrow. See journal/exchange.md."""
