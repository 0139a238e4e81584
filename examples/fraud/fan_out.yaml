# Layering splits a sum over many accounts at several banks. Shares the join `transfers` with
# mule_fan_in.yaml.
title: Accounts that pay many accounts at several banks
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_amount: 900
  min_payee_count: 3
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
  SELECT payer_id, count(DISTINCT account_id) AS payee_count,
    count(DISTINCT payee_bank) AS payee_bank_count, sum(amount) AS total_amount
  FROM transfers
  GROUP BY payer_id
  HAVING count(DISTINCT account_id) >= $min_payee_count AND count(DISTINCT payee_bank) >= 2
  ORDER BY total_amount DESC, payer_id
  LIMIT 1000
reuse:
  save: [transfers]
  retention: 1h
