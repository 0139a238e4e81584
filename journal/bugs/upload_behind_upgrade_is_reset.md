# An upload that was pipelined behind a declined `Upgrade` request was reset

- **Found by:** a model-run comparison of the HTTP API with release 0.6.0.
- **Cause:** aiohttp parses that request in `finish_response`, so the limit on unfinished headers missed it, and counted its body as headers.
- **Fix:** the connection also notes the latest body after `finish_response`.
- **Test:** `test_total_applies_to_no_body_behind_a_declined_upgrade` in `tests/unit/api/test_header_limits.py`.
