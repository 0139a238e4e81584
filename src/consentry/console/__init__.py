"""Web console served by every node."""
