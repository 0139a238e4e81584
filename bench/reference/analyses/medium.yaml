# Tracing, cycles, windows and distinct counts. bench/reference/workload.py describes the fields.
trace_funds:
  title: Where did an account's money go within three hops?
  window_hours: [720, 1440]
  parameters: {accounts: accounts, min_amount: [50, 200]}
  sql: |
    WITH RECURSIVE transfers AS (
      SELECT account_id, counterparty_account_id, booked_at FROM alliance.transactions
      WHERE amount >= $min_amount AND channel IN ('sepa', 'instant', 'wire')
        AND booked_at >= $since AND booked_at < $until),
    reached(account_id, reached_at, hop) AS (
      SELECT counterparty_account_id, booked_at, 1 FROM transfers WHERE account_id IN $accounts
      UNION ALL
      SELECT t.counterparty_account_id, t.booked_at, r.hop + 1
      FROM reached r JOIN transfers t ON t.account_id = r.account_id
      WHERE r.hop < 3 AND t.booked_at > r.reached_at
        AND t.booked_at < r.reached_at + INTERVAL '2' DAY)
    SELECT account_id, min(hop) AS hop, count(*) AS path_count FROM reached
    GROUP BY 1 ORDER BY path_count DESC, 1 LIMIT 200
  trino_sql: |
    WITH RECURSIVE transfers(account_id, counterparty_account_id, booked_at) AS (
      SELECT account_id, counterparty_account_id, booked_at FROM alliance.transactions
      WHERE amount >= $min_amount AND channel IN ('sepa', 'instant', 'wire')
        AND booked_at >= $since AND booked_at < $until),
    reached(account_id, reached_at, hop) AS (
      SELECT counterparty_account_id, booked_at, 1 FROM transfers WHERE account_id IN $accounts
      UNION ALL
      SELECT t.counterparty_account_id, t.booked_at, r.hop + 1
      FROM reached r JOIN transfers t ON t.account_id = r.account_id
      WHERE r.hop < 3 AND t.booked_at > r.reached_at
        AND t.booked_at < r.reached_at + INTERVAL '2' DAY)
    SELECT account_id, min(hop) AS hop, count(*) AS path_count FROM reached
    GROUP BY 1 ORDER BY path_count DESC, 1 LIMIT 200
payment_cycles:
  title: Money that returns to its source over three transfers
  window_hours: [720, 1440]
  parameters: {min_amount: [150, 500]}
  sql: |
    WITH transfers AS (
      SELECT account_id AS payer, counterparty_account_id AS payee, amount, booked_at
      FROM alliance.transactions
      WHERE amount >= $min_amount AND channel IN ('sepa', 'instant', 'wire')
        AND booked_at >= $since AND booked_at < $until)
    SELECT a.payer, count(*) AS cycle_count, max(least(a.amount, b.amount, c.amount)) AS largest
    FROM transfers a
    JOIN transfers b ON b.payer = a.payee AND b.booked_at > a.booked_at AND b.amount <= a.amount
    JOIN transfers c ON c.payer = b.payee AND c.payee = a.payer AND c.booked_at > b.booked_at
    GROUP BY 1 ORDER BY largest DESC, 1 LIMIT 200
inflow_bursts:
  title: Sudden increases in an account's daily inflow
  window_hours: [336, 1008]
  parameters: {min_amount: [10, 50], min_daily_amount: [3000, 9000]}
  sql: |
    WITH daily AS (
      SELECT counterparty_account_id AS account_id, CAST(booked_at AS DATE) AS booked_on,
        sum(amount) AS total
      FROM alliance.transactions
      WHERE amount >= $min_amount AND booked_at >= $since AND booked_at < $until GROUP BY 1, 2),
    compared AS (
      SELECT account_id, booked_on, total, max(total) OVER (
        PARTITION BY account_id ORDER BY booked_on ROWS BETWEEN 7 PRECEDING AND 1 PRECEDING
      ) AS previous FROM daily)
    SELECT account_id, booked_on, total, previous FROM compared
    WHERE total >= $min_daily_amount AND total > 5 * previous
    ORDER BY total DESC, 1, 2 LIMIT 200
distinct_payers:
  title: Accounts with the most distinct payers, devices and countries
  window_hours: [336, 1008]
  parameters: {min_amount: [5, 40]}
  sql: |
    SELECT counterparty_account_id, count(DISTINCT account_id) AS payer_count,
      count(DISTINCT device_id) AS device_count, count(DISTINCT country) AS country_count
    FROM alliance.transactions
    WHERE channel IN ('sepa', 'instant') AND amount >= $min_amount
      AND booked_at >= $since AND booked_at < $until
    GROUP BY 1 ORDER BY payer_count DESC, 1 LIMIT 200
takeover:
  title: Payments from another country than the preceding login
  window_hours: [336, 720]
  parameters: {min_amount: [100, 500]}
  sql: |
    SELECT t.country, l.country AS login_country, count(*) AS payment_count, sum(t.amount) AS total
    FROM alliance.transactions t
    ASOF JOIN alliance.logins l ON l.account_id = t.account_id AND l.logged_in_at <= t.booked_at
    WHERE t.amount >= $min_amount AND t.booked_at >= $since AND t.booked_at < $until
      AND l.country <> t.country AND l.logged_in_at > t.booked_at - INTERVAL '1' DAY
    GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 200
  trino_sql: |
    SELECT country, login_country, count(*) AS payment_count, sum(amount) AS total
    FROM (
      SELECT t.country, t.amount, max_by(l.country, l.logged_in_at) AS login_country
      FROM alliance.transactions t
      JOIN alliance.logins l ON l.account_id = t.account_id AND l.logged_in_at <= t.booked_at
        AND l.logged_in_at > t.booked_at - INTERVAL '1' DAY
      WHERE t.amount >= $min_amount AND t.booked_at >= $since AND t.booked_at < $until
        AND l.logged_in_at > $since - INTERVAL '1' DAY AND l.logged_in_at < $until
      GROUP BY t.transaction_id, t.country, t.amount) AS matched
    WHERE login_country <> country GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 200
pass_through:
  title: Accounts that pay out nearly all that they receive
  window_hours: [168, 504]
  parameters: {min_total: [2000, 10000]}
  sql: |
    WITH payments AS (
      SELECT account_id, counterparty_account_id, amount FROM alliance.transactions
      WHERE status = 'booked' AND booked_at >= $since AND booked_at < $until),
    inflow AS (SELECT counterparty_account_id AS id, sum(amount) AS total FROM payments GROUP BY 1),
    outflow AS (SELECT account_id AS id, sum(amount) AS total FROM payments GROUP BY 1)
    SELECT a.account_id, a.customer_name, i.total AS received, o.total AS paid
    FROM inflow i JOIN outflow o ON o.id = i.id JOIN alliance.accounts a ON a.account_id = i.id
    WHERE i.total >= $min_total AND o.total * 10 BETWEEN i.total * 9 AND i.total * 11
    ORDER BY received DESC, 1 LIMIT 200
impossible_travel:
  title: Card payments in two countries within minutes
  window_hours: [336, 1008]
  parameters: {max_minutes: [10, 60]}
  sql: |
    SELECT account_id, count(*) AS jump_count
    FROM (
      SELECT account_id, country, booked_at, lag(country) OVER w AS previous_country,
        lag(booked_at) OVER w AS previous_at
      FROM alliance.transactions
      WHERE channel = 'card' AND booked_at >= $since AND booked_at < $until
      WINDOW w AS (PARTITION BY account_id ORDER BY booked_at, country)) AS paired
    WHERE country <> previous_country AND booked_at < previous_at + $max_minutes * INTERVAL '1' MINUTE
    GROUP BY 1 ORDER BY jump_count DESC, 1 LIMIT 200
device_rings:
  title: Accounts that share a device with a listed account
  window_hours: [1080, 2160]
  parameters: {listed_since: {days_ago: [60, 365]}}
  sql: |
    WITH used AS (
      SELECT DISTINCT account_id, device_id FROM alliance.logins
      WHERE is_success AND logged_in_at >= $since AND logged_in_at < $until)
    SELECT other.account_id, count(DISTINCT listed.account_id) AS listed_count
    FROM used listed JOIN used other ON other.device_id = listed.device_id
    WHERE other.account_id <> listed.account_id AND listed.account_id IN (
      SELECT account_id FROM alliance.watchlist WHERE listed_on >= $listed_since)
    GROUP BY 1 ORDER BY listed_count DESC, 1 LIMIT 200
merchant_outliers:
  title: Card payments far above their merchant's median
  window_hours: [336, 720]
  parameters: {factor: [50, 200]}
  sql: |
    WITH payments AS (
      SELECT transaction_id, counterparty_account_id AS merchant, amount FROM alliance.transactions
      WHERE channel = 'card' AND booked_at >= $since AND booked_at < $until),
    typical AS (
      SELECT merchant, quantile_disc(amount, 0.5) AS median FROM payments
      GROUP BY 1 HAVING count(*) >= 20)
    SELECT p.transaction_id, p.merchant, p.amount, t.median
    FROM payments p JOIN typical t ON t.merchant = p.merchant
    WHERE p.amount > $factor * t.median ORDER BY p.amount DESC, 1 LIMIT 200
  trino_sql: |
    WITH payments AS (
      SELECT transaction_id, counterparty_account_id AS merchant, amount FROM alliance.transactions
      WHERE channel = 'card' AND booked_at >= $since AND booked_at < $until),
    typical AS (
      SELECT merchant, array_sort(array_agg(amount))[(count(*) + 1) / 2] AS median FROM payments
      GROUP BY 1 HAVING count(*) >= 20)
    SELECT p.transaction_id, p.merchant, p.amount, t.median
    FROM payments p JOIN typical t ON t.merchant = p.merchant
    WHERE p.amount > $factor * t.median ORDER BY p.amount DESC, 1 LIMIT 200
