"""Proves from the SQL alone that rows of a fragment cannot affect the result."""
