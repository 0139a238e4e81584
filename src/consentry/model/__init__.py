"""Contracts, records, identities and errors. No I/O."""
