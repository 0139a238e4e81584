"""Runs jobs, tasks and contract functions in sandboxed workers."""
