# Follows money backwards from watchlisted accounts, hop by hop, to the accounts that funded them in
# the three days before.
title: Sources of funds within three hops of a watchlisted account
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_amount: 1500
  start_date: "2026-10-01"
  end_date: "2026-12-30"
sql: |
  WITH RECURSIVE payments (payer_id, payee_id, booked_at) AS (
    SELECT account_id, counterparty_account_id, booked_at
    FROM alliance.transactions
    WHERE amount >= $min_amount
      AND booked_at >= CAST($start_date AS TIMESTAMP)
      AND booked_at < CAST($end_date AS TIMESTAMP)),
  trace (listed_id, account_id, paid_at, hop_count) AS (
    SELECT p.payee_id, p.payer_id, p.booked_at, 1
    FROM payments p
    WHERE p.payee_id IN (SELECT account_id FROM alliance.watchlist)
    UNION ALL
    SELECT t.listed_id, p.payer_id, p.booked_at, t.hop_count + 1
    FROM trace t
    JOIN payments p ON p.payee_id = t.account_id
    WHERE t.hop_count < 3 AND p.booked_at < t.paid_at
      AND p.booked_at >= t.paid_at - INTERVAL '3' DAY)
  SELECT listed_id, max(hop_count) AS hop_count, count(DISTINCT account_id) AS source_count
  FROM trace
  GROUP BY listed_id
  ORDER BY hop_count DESC, source_count DESC, listed_id
  LIMIT 1000
