"""The documents and records that members sign, exchange and store."""
