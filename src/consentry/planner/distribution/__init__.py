"""Divides a plan into stages. `planning` is the entry point."""
