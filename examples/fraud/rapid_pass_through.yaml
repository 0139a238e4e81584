# A pass-through account forwards most of a payment within hours of receiving it.
title: Accounts that forward payments within a day
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_amount: 500
  max_delay_hours: 24
  start_date: "2026-10-01"
  end_date: "2026-12-30"
sql: |
  WITH payments AS (
    SELECT transaction_id, account_id AS payer_id, counterparty_account_id AS payee_id,
      amount, booked_at
    FROM alliance.transactions
    WHERE amount >= $min_amount
      AND booked_at >= CAST($start_date AS TIMESTAMP)
      AND booked_at < CAST($end_date AS TIMESTAMP))
  SELECT incoming.payee_id AS account_id,
    count(DISTINCT incoming.transaction_id) AS forwarded_count,
    max(outgoing.amount) AS largest_amount
  FROM payments incoming
  JOIN payments outgoing ON outgoing.payer_id = incoming.payee_id
  WHERE outgoing.booked_at > incoming.booked_at AND outgoing.amount >= incoming.amount * 0.9
    AND date_diff('second', incoming.booked_at, outgoing.booked_at) <= $max_delay_hours * 3600
  GROUP BY incoming.payee_id
  ORDER BY largest_amount DESC, account_id
  LIMIT 1000
