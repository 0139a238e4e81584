# An advertiser (bank_01) matches its purchases with a publisher's (bank_02) impressions. The escrow
# keeps the join for later contracts with the same purpose and recipient.
title: Revenue by campaign
purpose: ad_measurement
owners: [bank_01, bank_02]
escrows: [bank_04]
sql: |
  WITH matches AS (
    SELECT i.campaign, i.region, p.revenue
    FROM bank_02.impressions i
    JOIN bank_01.purchases p ON p.email_hash = i.email_hash
    WHERE p.purchased_on BETWEEN i.viewed_on AND i.viewed_on + 7)
  SELECT campaign, count(*) AS match_count, sum(revenue) AS revenue
  FROM matches GROUP BY campaign ORDER BY campaign
reuse:
  save: [matches]
  retention: 12h
