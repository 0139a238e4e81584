# Without `share_join_keys`, every payment would go to the escrow. With it, only those to listed
# accounts do, but every owner learns which accounts the other banks have listed.
title: Payments to listed accounts, with the list shared among the owners
purpose: fraud_investigation
owners: [bank_01, bank_02, bank_03]
share_join_keys: [watchlist.account_id]
sql: |
  SELECT w.account_id, w.category, count(*) AS payment_count, sum(t.amount) AS total_amount
  FROM alliance.transactions t
  JOIN alliance.watchlist w ON w.account_id = t.counterparty_account_id
  GROUP BY w.account_id, w.category
  ORDER BY total_amount DESC, w.account_id, w.category
