# Joins that no filter reduces. bench/reference/workload.py describes the fields.
forwarded_payments:
  title: Payments that the payee follows with a payment within the same hour
  parameters: {min_percent: [0, 20]}
  sql: |
    WITH payments AS (
      SELECT account_id, counterparty_account_id, amount, booked_at, channel
      FROM alliance.transactions WHERE booked_at < $until)
    SELECT i.channel, count(*) AS pair_count, sum(least(i.amount, o.amount)) AS forwarded
    FROM payments i JOIN payments o ON o.account_id = i.counterparty_account_id
      AND date_trunc('hour', o.booked_at) = date_trunc('hour', i.booked_at)
    WHERE o.booked_at > i.booked_at AND o.amount * 100 >= i.amount * $min_percent
    GROUP BY 1 ORDER BY 1
payee_risk:
  title: Payments by channel and the payee's country, weighted by the payee's risk
  parameters: {new_days: [30, 180]}
  sql: |
    SELECT t.channel, a.country, count(*) AS payment_count,
      sum(t.amount * a.risk_score) AS weighted_amount,
      count(*) FILTER (WHERE t.booked_at < a.opened_on + $new_days * INTERVAL '1' DAY) AS new_count
    FROM alliance.transactions t
    JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
    WHERE t.booked_at < $until GROUP BY 1, 2 ORDER BY 1, 2
amount_profile:
  title: Mean and spread of amounts by the payee's kind and risk
  parameters: {min_risk: [40, 90]}
  sql: |
    SELECT a.account_type, a.risk_score >= $min_risk AS is_risky, t.channel,
      avg(CAST(t.amount AS DOUBLE)) AS mean, stddev_samp(CAST(t.amount AS DOUBLE)) AS spread
    FROM alliance.transactions t
    JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
    WHERE t.booked_at < $until GROUP BY 1, 2, 3 ORDER BY 1, 2, 3
active_payers:
  title: Distinct payers by country, and how many pay large amounts
  parameters: {min_amount: [500, 5000]}
  sql: |
    SELECT a.country, a.account_type, count(DISTINCT t.account_id) AS payer_count,
      count(DISTINCT t.account_id) FILTER (WHERE t.amount >= $min_amount) AS large_payer_count
    FROM alliance.transactions t JOIN alliance.accounts a ON a.account_id = t.account_id
    WHERE t.booked_at < $until GROUP BY 1, 2 ORDER BY 1, 2
unseen_devices:
  title: Payments from devices that never logged in to the account
  parameters: {min_amount: [500, 5000]}
  sql: |
    SELECT t._owner AS bank, count(*) AS payment_count, count(l.account_id) AS known_count,
      sum(CASE WHEN l.account_id IS NULL AND t.amount >= $min_amount THEN t.amount END) AS at_risk
    FROM alliance.transactions t
    LEFT JOIN (SELECT DISTINCT account_id, device_id FROM alliance.logins) AS l
      ON l.account_id = t.account_id AND l.device_id = t.device_id
    WHERE t.booked_at < $until GROUP BY 1 ORDER BY 1
risk_corridors:
  title: Payments by the payer's and the payee's risk
  parameters: {min_risk: [40, 90]}
  sql: |
    SELECT payer.risk_score >= $min_risk AS is_payer_risky, payee.country,
      count(*) AS payment_count, sum(t.amount) AS total, max(t.amount) AS largest
    FROM alliance.transactions t
    JOIN alliance.accounts payer ON payer.account_id = t.account_id
    JOIN alliance.accounts payee ON payee.account_id = t.counterparty_account_id
    WHERE t.booked_at < $until GROUP BY 1, 2 ORDER BY 1, 2
