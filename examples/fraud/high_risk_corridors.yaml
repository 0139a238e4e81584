# Between which banks does money flow to accounts that the receiving bank rates as risky? Shares the
# join `transfers` with mule_fan_in.yaml.
title: Payments to high-risk accounts by pair of banks
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_amount: 900
  min_risk_score: 70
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
  SELECT payer_bank, payee_bank, count(*) AS payment_count, sum(amount) AS total_amount
  FROM transfers
  WHERE risk_score >= $min_risk_score AND payer_bank <> payee_bank
  GROUP BY payer_bank, payee_bank
  ORDER BY payer_bank, payee_bank
reuse:
  save: [transfers]
  retention: 1h
