"""Detects a restored or rolled-back member, and holds it."""
