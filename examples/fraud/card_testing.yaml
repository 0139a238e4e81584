# Stolen cards are tested with tiny payments to one merchant. Each bank sees only a few of them.
title: Merchants that receive tiny card payments from many banks
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  max_amount: 3
  start_date: "2026-10-01"
  end_date: "2026-12-30"
sql: |
  SELECT counterparty_account_id AS merchant_id, count(*) AS payment_count,
    count(DISTINCT device_id) AS device_count, count(DISTINCT _owner) AS bank_count
  FROM alliance.transactions
  WHERE channel = 'card' AND amount <= $max_amount
    AND booked_at >= CAST($start_date AS TIMESTAMP)
    AND booked_at < CAST($end_date AS TIMESTAMP)
  GROUP BY counterparty_account_id
  HAVING count(DISTINCT _owner) >= 2
  ORDER BY payment_count DESC, merchant_id
  LIMIT 100
