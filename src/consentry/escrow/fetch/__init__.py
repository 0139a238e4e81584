"""Obtains a run's inputs from their owners."""
