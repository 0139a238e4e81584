# Unfinished headers held 8 MiB per connection

- **Found by:** a model-run check of the clients' fixes.
- **Symptom:** 20 connections without a token, each with 120 unfinished headers of 60 kB, raised a node's memory by 292 MiB. Release 0.6.0 needed 48 MiB.
- **Cause:** The limit on one header rose to 64 KiB for long tokens, and aiohttp allows 128 headers and has no limit on their total.
- **Fix:** A connection is reset after 1 MiB that completes no request and adds nothing to a body. That is the total that 0.6.0 allowed, and it covers trailers.
  Such connections raised a test server's memory by 240 MiB before, and by nothing now. With 16 headers each, just below the limit, they raise it by 50 MiB.
- **Cost:** Two comparisons per read.
- **Test:** `tests/unit/api/test_header_limits.py`
