# Structuring keeps each payment under a reporting threshold, and spreads the payments over banks so
# that none of them sees a pattern.
title: Customers with repeated payments just under the reporting threshold
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_amount: 9000
  threshold: 10000
  min_payment_count: 4
  start_date: "2026-10-01"
  end_date: "2026-12-30"
sql: |
  SELECT a.customer_id, count(*) AS payment_count, count(DISTINCT t._owner) AS bank_count,
    sum(t.amount) AS total_amount
  FROM alliance.transactions t
  JOIN alliance.accounts a ON a.account_id = t.account_id
  WHERE t.amount >= $min_amount AND t.amount < $threshold
    AND t.booked_at >= CAST($start_date AS TIMESTAMP)
    AND t.booked_at < CAST($end_date AS TIMESTAMP)
  GROUP BY a.customer_id
  HAVING count(*) >= $min_payment_count AND count(DISTINCT t._owner) >= 2
  ORDER BY total_amount DESC, a.customer_id
