# A money mule's account is new, and receives large payments from victims at several banks. No
# single bank sees more than its own victims.
title: New accounts paid from three or more banks
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_amount: 900
  min_bank_count: 3
  max_account_age_days: 30
  start_date: "2026-10-01"
  end_date: "2026-12-30"
sql: |
  WITH transfers AS (
    SELECT t._owner AS payer_bank, a._owner AS payee_bank, t.account_id AS payer_id,
      a.account_id, a.opened_on, a.risk_score, t.amount, t.booked_at
    FROM alliance.transactions t
    JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
    WHERE t.amount >= $min_amount
      AND t.booked_at >= CAST($start_date AS TIMESTAMP)
      AND t.booked_at < CAST($end_date AS TIMESTAMP))
  SELECT account_id, payee_bank, count(DISTINCT payer_bank) AS payer_bank_count,
    sum(amount) AS total_amount
  FROM transfers
  WHERE date_diff('day', opened_on, CAST(booked_at AS DATE)) BETWEEN 0 AND $max_account_age_days
  GROUP BY account_id, payee_bank
  HAVING count(DISTINCT payer_bank) >= $min_bank_count
  ORDER BY total_amount DESC, account_id
reuse:
  save: [transfers]
  retention: 1h
