"""Gateway role: submission, run driver and result delivery."""
