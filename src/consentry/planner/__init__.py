"""Translation of SQL into flows and lineage."""
