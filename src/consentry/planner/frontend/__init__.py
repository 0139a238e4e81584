"""Parses, validates and binds a contract's SQL."""
