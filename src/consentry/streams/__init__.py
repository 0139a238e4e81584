"""Data connections, and the spools at both of their ends."""
