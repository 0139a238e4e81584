# Held out from tuning. bench/reference/workload.py describes the fields.
dormant_accounts:
  title: Unusually large payments from accounts that had been inactive for two weeks
  window_hours: [48, 168]
  parameters: {factor: [3, 10]}
  sql: |
    WITH recent AS (
      SELECT transaction_id, account_id, amount FROM alliance.transactions
      WHERE booked_at >= $since AND booked_at < $until)
    SELECT r.* FROM recent r
    WHERE r.amount > $factor * (SELECT avg(amount) FROM recent)
      AND NOT EXISTS (
        SELECT 1 FROM alliance.transactions earlier
        WHERE earlier.account_id = r.account_id
          AND earlier.booked_at >= $since - INTERVAL 14 DAY AND earlier.booked_at < $since)
    ORDER BY r.amount DESC, r.transaction_id LIMIT 200
subnet_bursts:
  title: Uninterrupted series of logins from one subnet
  window_hours: [504, 1440]
  parameters: {gap_minutes: [10, 60]}
  sql: |
    WITH marked AS (
      SELECT ip_address >> 16 AS subnet, logged_in_at, is_success,
        coalesce(logged_in_at - lag(logged_in_at) OVER (PARTITION BY subnet ORDER BY logged_in_at)
          > to_minutes($gap_minutes), true) AS is_first
      FROM alliance.logins WHERE logged_in_at >= $since AND logged_in_at < $until),
    numbered AS (
      SELECT *, sum(is_first::INTEGER) OVER (PARTITION BY subnet ORDER BY logged_in_at) AS burst
      FROM marked)
    SELECT printf('%d.%d.0.0/16', subnet >> 8, subnet & 255) AS network,
      min(logged_in_at) AS first_at, max(logged_in_at) - min(logged_in_at) AS duration,
      count(*) AS login_count, count_if(NOT is_success) AS failure_count
    FROM numbered GROUP BY subnet, burst
    ORDER BY failure_count DESC, login_count DESC, 1, 2 LIMIT 200
coached_payments:
  title: Transfers soon after a session with remote access or an active call
  window_hours: [336, 1008]
  parameters: {max_hours: [1, 12]}
  sql: |
    SELECT time_bucket(INTERVAL 1 WEEK, s.started_at) AS week, s.client.os AS os,
      count(*) AS payment_count, quantile_disc(t.amount, [0.5, 0.9, 0.99]) AS amount_quantiles
    FROM alliance.sessions s
    JOIN alliance.transactions t ON t.account_id = s.account_id
      AND t.booked_at BETWEEN s.started_at AND s.started_at + to_hours($max_hours)
    WHERE list_has_any(s.signals, ['remote_access', 'active_call'])
      AND t.merchant_category IS NULL AND t.booked_at >= $since AND t.booked_at < $until
    GROUP BY ALL ORDER BY 1, 2
