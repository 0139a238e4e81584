"""Assembles the production `Engine`, and is the entry point of its workers."""
