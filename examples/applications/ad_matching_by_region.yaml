# A second question about the join that ad_matching.yaml saved. It needs its own approvals, but no
# owner releases a row again.
title: Revenue by region
purpose: ad_measurement
owners: [bank_01, bank_02]
escrows: [bank_04]
sql: |
  WITH matches AS (
    SELECT i.campaign, i.region, p.revenue
    FROM bank_02.impressions i
    JOIN bank_01.purchases p ON p.email_hash = i.email_hash
    WHERE p.purchased_on BETWEEN i.viewed_on AND i.viewed_on + 7)
  SELECT region, count(*) AS match_count, sum(revenue) AS revenue
  FROM matches GROUP BY region ORDER BY region
