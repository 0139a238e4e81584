# Compares each wire that one owner sent with the credit that the receiving owner booked.
title: Wires that were never credited, or credited with another amount
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_amount: 1
  start_date: "2026-10-01"
  end_date: "2026-12-30"
sql: |
  SELECT t._owner AS payer_bank, a._owner AS payee_bank,
    count(*) FILTER (WHERE c.transaction_id IS NULL) AS missing_count,
    count(c.transaction_id) AS mismatch_count,
    sum(t.amount - coalesce(c.amount, 0)) AS difference
  FROM alliance.transactions t
  JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
  LEFT JOIN alliance.credits c ON c.transaction_id = t.transaction_id
  WHERE t.channel = 'wire' AND t.amount >= $min_amount
    AND t.booked_at >= CAST($start_date AS TIMESTAMP)
    AND t.booked_at < CAST($end_date AS TIMESTAMP)
    AND (c.transaction_id IS NULL OR c.amount <> t.amount)
  GROUP BY t._owner, a._owner
  ORDER BY payer_bank, payee_bank
