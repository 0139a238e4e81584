"""Decides contracts, by policy or by officers."""
