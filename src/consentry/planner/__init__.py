"""Derives exact flows and column lineage from SQL. The entry points are in `planner.api`."""
