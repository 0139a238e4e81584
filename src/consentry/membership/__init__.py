"""What all nodes of a member agree on about themselves."""
