"""Moves finished history out of SQLite into replicated files. See docs/archive.md."""
