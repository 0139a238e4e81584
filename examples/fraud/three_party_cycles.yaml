# Round-tripping: money returns to its origin through two other accounts, in time order and almost
# undiminished.
title: Payment cycles through three accounts
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_amount: 2000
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
  SELECT p1.payer_id AS first_id, p2.payer_id AS second_id, p3.payer_id AS third_id,
    p1.amount AS sent_amount, p3.amount AS returned_amount, p1.booked_at AS started_at
  FROM payments p1
  JOIN payments p2 ON p2.payer_id = p1.payee_id AND p2.booked_at > p1.booked_at
  JOIN payments p3 ON p3.payer_id = p2.payee_id AND p3.booked_at > p2.booked_at
  WHERE p3.payee_id = p1.payer_id AND p3.amount >= p1.amount * 0.8
    AND p1.payer_id <> p2.payer_id AND p2.payer_id <> p3.payer_id
  ORDER BY started_at, first_id, second_id, third_id, sent_amount, returned_amount
