"""Issues, holds and closes permits, and logs releases."""
