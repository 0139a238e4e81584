"""Leaderless replicated ledger of one member."""
