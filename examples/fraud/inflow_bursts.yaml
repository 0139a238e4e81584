# An account that collects a scam's proceeds receives far more on one day, from all banks together,
# than on the days before.
title: Sudden increases in an account's daily inflow
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_amount: 200
  min_daily_amount: 5000
  start_date: "2026-10-01"
  end_date: "2026-12-30"
sql: |
  WITH daily AS (
    SELECT counterparty_account_id AS account_id, CAST(booked_at AS DATE) AS booked_on,
      sum(amount) AS daily_amount
    FROM alliance.transactions
    WHERE amount >= $min_amount
      AND booked_at >= CAST($start_date AS TIMESTAMP)
      AND booked_at < CAST($end_date AS TIMESTAMP)
    GROUP BY counterparty_account_id, CAST(booked_at AS DATE)),
  compared AS (
    SELECT account_id, booked_on, daily_amount,
      max(daily_amount) OVER (
        PARTITION BY account_id ORDER BY booked_on ROWS BETWEEN 7 PRECEDING AND 1 PRECEDING
      ) AS previous_amount
    FROM daily)
  SELECT account_id, booked_on, daily_amount, previous_amount
  FROM compared
  WHERE daily_amount >= $min_daily_amount AND daily_amount > 5 * coalesce(previous_amount, 0)
  ORDER BY daily_amount DESC, account_id, booked_on
  LIMIT 1000
