"""The encodings of rows in a stream."""
