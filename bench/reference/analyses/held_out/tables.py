"""Tables that only held-out analyses read. The queries use the macros of `dataset.py`."""

HELD_OUT_TRANSACTIONS_PER_ROW = {"sessions": 24, "disputes": 400}

_SESSIONS = """
SELECT md5(key::VARCHAR)::UUID AS session_id, format_id({bank}, number) AS account_id,
  timezone('UTC', get_time((n + draw_uniform(key, 70)) / {rows_per_hour})) AS started_at,
  47.5 + 7 * draw_uniform(location_key, 71) + draw_uniform(key, 72) / 50 AS latitude,
  6 + 9 * draw_uniform(location_key, 73) + draw_uniform(key, 74) / 50 AS longitude,
  (draw_uniform(key, 75) ** 6)::FLOAT AS bot_score,
  list_filter(['vpn', 'new_device', 'pasted_payee', 'active_call', 'remote_access', 'rooted'],
    lambda signal, index: draw_bits(key, 75 + index) % (6 * index) = 0) AS signals,
  struct_pack(os := draw_item(['android', 'ios', 'windows', 'macos'], device, 82),
    version := (10 + draw_bits(device, 83) % 9)::SMALLINT,
    is_emulator := draw_bits(device, 84) % 150 = 0) AS client,
  unhex(md5(device::VARCHAR)) AS fingerprint
FROM (
  SELECT n, get_key({bank}, n) AS key, get_number({bank}, draw_rank({bank}, key, 85)) AS number,
    get_key({bank}, number) AS account_key,
    CASE WHEN draw_bits(key, 86) % 10 = 0 THEN key ELSE account_key END AS location_key,
    CASE WHEN draw_bits(key, 87) % 8 = 0 THEN get_shared_device(draw_uniform(key, 88))
      ELSE draw_device(account_key, key) END AS device
  FROM {rows} AS rows(n))
"""

# Row n disputes one of the transactions 400 n to 400 n + 399, within three days.
_DISPUTES = """
SELECT n::UINTEGER AS dispute_number,
  get_key({bank}, n * 400 + draw_bits(key, 90) % 400) AS transaction_id,
  timezone('UTC', get_time((n + 1) / {rows_per_hour} + 72 * draw_uniform(key, 91))) AS filed_at,
  (draw_bits(key, 92) % 20000000 * 0.0001)::DECIMAL(28, 4) AS claimed_amount,
  json_object(
    'reason', draw_item(['unauthorized', 'not_received', 'impersonation', 'investment'], key, 93),
    'police', json_object('is_reported', draw_bits(key, 94) % 3 = 0))::VARCHAR AS details,
  draw_item(['The customer was told to move the savings to a safe account by a caller from ',
    'Der Kunde erhielt eine SMS über ein gesperrtes Konto, mit der Rückrufnummer ',
    'The seller stopped answering after the payment. The advertisement gave the number '], key, 95)
    || '+49' || (15000000000 + draw_bits(draw_bits(key, 96) % 9000, 42) % 2999999999)::VARCHAR
    || repeat('. The branch took a statement and blocked the card', draw_bits(key, 97) % 6)
    AS narrative
FROM (SELECT n, get_key({bank}, n) AS key FROM {rows} AS rows(n))
"""

HELD_OUT_QUERIES = {"sessions": _SESSIONS, "disputes": _DISPUTES}
