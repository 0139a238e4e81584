"""One replica's redo log and SQLite database."""
