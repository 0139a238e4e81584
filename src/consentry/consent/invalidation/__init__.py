"""Revocations, removals and purges, and the deletion of derived data."""
