# A bank's customers pay an account that only another bank has put on its watchlist.
title: Payments to accounts on another bank's watchlist
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_amount: 100
  start_date: "2026-10-01"
  end_date: "2026-12-30"
sql: |
  SELECT w.account_id, w.category, count(DISTINCT t.account_id) AS payer_count,
    sum(t.amount) AS total_amount
  FROM alliance.transactions t
  JOIN alliance.watchlist w ON w.account_id = t.counterparty_account_id
  WHERE t._owner <> w._owner AND t.amount >= $min_amount
    AND t.booked_at >= CAST($start_date AS TIMESTAMP)
    AND t.booked_at < CAST($end_date AS TIMESTAMP)
  GROUP BY w.account_id, w.category
  ORDER BY total_amount DESC, w.account_id
  LIMIT 1000
