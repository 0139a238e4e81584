# One device that operates accounts of different customers at different banks points to a mule
# herder or to account takeover.
title: Devices shared by customers of several banks
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_customer_count: 3
sql: |
  SELECT d.device_id, count(DISTINCT a.customer_id) AS customer_count,
    count(DISTINCT d._owner) AS bank_count, max(a.risk_score) AS max_risk_score
  FROM alliance.devices d
  JOIN alliance.accounts a ON a.account_id = d.account_id
  GROUP BY d.device_id
  HAVING count(DISTINCT a.customer_id) >= $min_customer_count AND count(DISTINCT d._owner) >= 2
  ORDER BY customer_count DESC, max_risk_score DESC, d.device_id
  LIMIT 1000
