"""Passes that change how a relation is evaluated, but not its rows."""
