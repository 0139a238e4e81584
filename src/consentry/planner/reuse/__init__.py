"""Matches queries with saved steps."""
