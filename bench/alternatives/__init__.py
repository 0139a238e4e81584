"""Both sides of design trade-offs, as runnable programs. See README.md."""
