"""Benchmarks that drive a running alliance through the public client. See `python -m bench`."""
