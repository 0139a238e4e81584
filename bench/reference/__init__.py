"""The reference workload: 40 banks, one set of tables, and 36 fraud analyses."""
