# A customer whom one bank has listed still holds an unlisted account at another bank.
title: Unlisted accounts of customers that another bank has listed
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
parameters:
  min_risk_score: 0
sql: |
  SELECT a._owner AS bank, a.account_id, w._owner AS listing_bank, w.category
  FROM alliance.accounts a
  JOIN alliance.watchlist w ON w.customer_name = a.customer_name AND w._owner <> a._owner
  WHERE a.risk_score >= $min_risk_score
    AND NOT EXISTS (SELECT 1 FROM alliance.watchlist own WHERE own.account_id = a.account_id)
  ORDER BY a.account_id, listing_bank, w.category
