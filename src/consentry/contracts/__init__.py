"""Parses, validates, hashes and describes contracts, for nodes and clients alike."""
