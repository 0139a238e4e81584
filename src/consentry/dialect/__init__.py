"""DuckDB's parser, binder and serialized plans, and SQL text for bound expressions."""
