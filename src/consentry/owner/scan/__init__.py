"""Evaluates fragments over an owner's parts, and passes their output to streams."""
