# Joins every account's total inflow, from all owners, to its outflow. It reads all payments in the
# period, so it is the least selective analysis here.
title: Personal accounts whose inflow far exceeds their outflow
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_total_amount: 5000
  start_date: "2026-10-01"
  end_date: "2026-12-30"
sql: |
  WITH payments AS (
    SELECT account_id, counterparty_account_id, amount
    FROM alliance.transactions
    WHERE booked_at >= CAST($start_date AS TIMESTAMP)
      AND booked_at < CAST($end_date AS TIMESTAMP)),
  inflows AS (
    SELECT counterparty_account_id AS account_id, sum(amount) AS inflow
    FROM payments GROUP BY counterparty_account_id),
  outflows AS (SELECT account_id, sum(amount) AS outflow FROM payments GROUP BY account_id)
  SELECT a.account_id, i.inflow, coalesce(o.outflow, 0) AS outflow
  FROM alliance.accounts a
  JOIN inflows i ON i.account_id = a.account_id
  LEFT JOIN outflows o ON o.account_id = a.account_id
  WHERE a.account_type = 'personal' AND i.inflow >= $min_total_amount
    AND i.inflow > 10 * coalesce(o.outflow, 0)
  ORDER BY i.inflow DESC, a.account_id
  LIMIT 1000
