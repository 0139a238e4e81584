"""Scheduling primitives on the event loop, without I/O."""
