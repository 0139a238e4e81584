# Lookups, screenings and short windows. bench/reference/workload.py describes the fields.
account_counterparties:
  title: Who did this account pay?
  window_hours: [720, 2160]
  parameters: {account: account}
  sql: |
    SELECT a.account_id, a.customer_name, a.phone, a._owner AS bank, count(*) AS payment_count,
      sum(t.amount) AS total
    FROM alliance.transactions t
    JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
    WHERE t.account_id = $account AND t.booked_at >= $since AND t.booked_at < $until
    GROUP BY 1, 2, 3, 4 ORDER BY total DESC, 1 LIMIT 200
account_statement:
  title: All payments from and to an account
  window_hours: [720, 2160]
  parameters: {account: account}
  sql: |
    SELECT transaction_id, booked_at, account_id, counterparty_account_id, amount, description
    FROM alliance.transactions
    WHERE (account_id = $account OR counterparty_account_id = $account)
      AND booked_at >= $since AND booked_at < $until
    ORDER BY booked_at DESC, transaction_id LIMIT 200
payment_by_reference:
  title: Find a payment by its end-to-end reference
  parameters: {reference: reference}
  sql: |
    SELECT _owner AS bank, transaction_id, account_id, counterparty_account_id, amount, booked_at
    FROM alliance.transactions WHERE reference = $reference ORDER BY transaction_id
case_accounts:
  title: Weekly inflow of the accounts in a case
  window_hours: [336, 2160]
  parameters: {accounts: accounts}
  sql: |
    SELECT counterparty_account_id, CAST(date_trunc('week', booked_at) AS DATE) AS week,
      count(DISTINCT _owner) AS bank_count, sum(amount) AS total
    FROM alliance.transactions
    WHERE counterparty_account_id IN $accounts AND booked_at >= $since AND booked_at < $until
    GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 200
device_accounts:
  title: Accounts that logged in from a device
  window_hours: [168, 2160]
  parameters: {device: device}
  sql: |
    SELECT _owner AS bank, account_id, count(*) AS login_count, max(logged_in_at) AS last_login
    FROM alliance.logins
    WHERE device_id = $device AND logged_in_at >= $since AND logged_in_at < $until
    GROUP BY 1, 2 ORDER BY last_login DESC, 2 LIMIT 200
watchlist_payments:
  title: Recent payments to listed accounts
  window_hours: [72, 240]
  parameters: {category: {choice: [mule, scam, sanctions, laundering]}}
  sql: |
    SELECT t._owner AS bank, w.account_id, count(*) AS payment_count, sum(t.amount) AS total
    FROM alliance.transactions t
    JOIN alliance.watchlist w ON w.account_id = t.counterparty_account_id
    WHERE w.category = $category AND t.booked_at >= $since AND t.booked_at < $until
    GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 200
name_screening:
  title: Risky customers whose name is on a watchlist
  parameters: {min_risk: [10, 70]}
  sql: |
    SELECT a._owner AS bank, a.account_id, a.customer_name, a.risk_score
    FROM alliance.accounts a
    WHERE a.risk_score >= $min_risk
      AND lower(a.customer_name) IN (SELECT lower(customer_name) FROM alliance.watchlist)
    ORDER BY a.risk_score DESC, a.account_id LIMIT 200
card_testing:
  title: Merchants that receive tiny card payments from many banks
  window_hours: [24, 168]
  parameters: {max_amount: [1, 4]}
  sql: |
    SELECT counterparty_account_id, count(*) AS payment_count,
      count(DISTINCT account_id) AS card_count, count(DISTINCT _owner) AS bank_count
    FROM alliance.transactions
    WHERE channel = 'card' AND amount <= $max_amount
      AND booked_at >= $since AND booked_at < $until
    GROUP BY 1 HAVING count(DISTINCT _owner) >= 2 ORDER BY payment_count DESC, 1 LIMIT 100
mule_fan_in:
  title: New accounts paid from several banks
  window_hours: [24, 168]
  parameters: {min_amount: [200, 900], opened_since: {days_ago: [120, 365]}}
  sql: |
    SELECT a.account_id, a.customer_name, count(DISTINCT t._owner) AS bank_count,
      sum(t.amount) AS total
    FROM alliance.transactions t
    JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
    WHERE t.amount >= $min_amount AND a.opened_on >= $opened_since
      AND t.booked_at >= $since AND t.booked_at < $until
    GROUP BY 1, 2 HAVING count(DISTINCT t._owner) >= 2 ORDER BY total DESC, 1 LIMIT 200
structuring:
  title: Repeated transfers just below a reporting threshold
  window_hours: [168, 720]
  parameters: {min_amount: [7000, 9000]}
  sql: |
    SELECT counterparty_account_id, count(*) AS payment_count, sum(amount) AS total,
      min(booked_at) AS first_at, max(booked_at) AS last_at
    FROM alliance.transactions
    WHERE amount >= $min_amount AND amount < 10000 AND channel IN ('sepa', 'instant', 'wire')
      AND booked_at >= $since AND booked_at < $until
    GROUP BY 1 HAVING count(*) >= 2 ORDER BY total DESC, 1 LIMIT 200
velocity:
  title: Accounts that receive many instant payments within an hour
  window_hours: [48, 168]
  parameters: {min_count: [2, 3]}
  sql: |
    SELECT counterparty_account_id, max(recent_count) AS peak_count
    FROM (
      SELECT counterparty_account_id, count(*) OVER (
        PARTITION BY counterparty_account_id ORDER BY booked_at
        RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS recent_count
      FROM alliance.transactions
      WHERE channel = 'instant' AND booked_at >= $since AND booked_at < $until) AS counted
    WHERE recent_count >= $min_count GROUP BY 1 ORDER BY peak_count DESC, 1 LIMIT 200
unknown_payees:
  title: Large payments to accounts that none of the owners holds
  window_hours: [6, 48]
  parameters: {min_amount: [2000, 10000]}
  sql: |
    SELECT t.transaction_id, t.counterparty_bank, t.amount
    FROM alliance.transactions t
    LEFT JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
    WHERE a.account_id IS NULL AND t.channel <> 'cash' AND t.amount >= $min_amount
      AND t.booked_at >= $since AND t.booked_at < $until
    ORDER BY t.amount DESC, t.transaction_id LIMIT 200
large_foreign_payments:
  title: Who sent large payments from a high-risk country?
  window_hours: [24, 168]
  parameters: {country: {choice: [AE, CY, HK, NG, PA, TR]}, min_amount: [500, 3000]}
  sql: |
    SELECT t.transaction_id, a.customer_name, a.postcode, a.risk_score, t.amount, t.reference
    FROM alliance.transactions t JOIN alliance.accounts a ON a.account_id = t.account_id
    WHERE t.country = $country AND t.amount >= $min_amount
      AND t.booked_at >= $since AND t.booked_at < $until
    ORDER BY t.amount DESC, t.transaction_id LIMIT 200
shared_devices:
  title: Devices that pay from accounts at several banks
  window_hours: [48, 168]
  parameters: {min_bank_count: [2, 3]}
  sql: |
    SELECT device_id, count(DISTINCT _owner) AS bank_count,
      count(DISTINCT account_id) AS account_count, sum(amount) AS total
    FROM alliance.transactions
    WHERE device_id IS NOT NULL AND booked_at >= $since AND booked_at < $until
    GROUP BY 1 HAVING count(DISTINCT _owner) >= $min_bank_count
    ORDER BY account_count DESC, 1 LIMIT 200
account_payers:
  title: Who paid this account?
  window_hours: [720, 2160]
  parameters: {account: account}
  sql: |
    SELECT a.account_id, a.customer_id, a.customer_name, a.country, a.risk_score, p.total
    FROM (
      SELECT account_id, sum(amount) AS total FROM alliance.transactions
      WHERE counterparty_account_id = $account AND booked_at >= $since AND booked_at < $until
      GROUP BY 1) AS p
    JOIN alliance.accounts a ON a.account_id = p.account_id ORDER BY p.total DESC, 1 LIMIT 200
description_search:
  title: Payments whose description contains a phrase
  window_hours: [24, 168]
  parameters: {pattern: {choice: ["%crypto%", "%gift card%", "%consulting%"]}, min_amount: [300, 2000]}
  sql: |
    SELECT transaction_id, counterparty_account_id, amount, description
    FROM alliance.transactions
    WHERE lower(description) LIKE $pattern AND amount >= $min_amount
      AND booked_at >= $since AND booked_at < $until
    ORDER BY amount DESC, transaction_id LIMIT 200
merchant_declines:
  title: A merchant's daily share of declined payments
  window_hours: [168, 720]
  parameters: {merchant: merchant}
  sql: |
    SELECT CAST(booked_at AS DATE) AS booked_on, count(*) AS payment_count,
      count(*) FILTER (WHERE status = 'declined') AS declined_count, max(amount) AS largest
    FROM alliance.transactions
    WHERE counterparty_account_id = $merchant AND booked_at >= $since AND booked_at < $until
    GROUP BY 1 ORDER BY 1
failed_logins_then_payment:
  title: Payments within hours of a failed login
  window_hours: [72, 240]
  parameters: {min_amount: [50, 400]}
  sql: |
    SELECT t.transaction_id, t.account_id, t.amount FROM alliance.transactions t
    WHERE t.amount >= $min_amount AND t.booked_at >= $since AND t.booked_at < $until
      AND EXISTS (
        SELECT 1 FROM alliance.logins l
        WHERE l.account_id = t.account_id AND NOT l.is_success
          AND l.logged_in_at >= $since AND l.logged_in_at < $until
          AND l.logged_in_at BETWEEN t.booked_at - INTERVAL '6' HOUR AND t.booked_at)
    ORDER BY t.amount DESC, t.transaction_id LIMIT 200
shared_phones:
  title: New customers at several banks who share a phone number
  parameters: {opened_since: {days_ago: [180, 1100]}}
  sql: |
    SELECT phone, count(DISTINCT customer_id) AS customer_count,
      count(DISTINCT _owner) AS bank_count
    FROM alliance.accounts WHERE opened_on >= $opened_since
    GROUP BY phone HAVING count(DISTINCT customer_id) >= 2
    ORDER BY customer_count DESC, phone LIMIT 200
listed_accounts_active:
  title: Listed accounts that still pay or log in
  window_hours: [72, 240]
  parameters: {listed_since: {days_ago: [60, 365]}}
  sql: |
    (SELECT account_id FROM alliance.transactions
     WHERE booked_at >= $since AND booked_at < $until
     UNION
     SELECT account_id FROM alliance.logins WHERE logged_in_at >= $since AND logged_in_at < $until)
    INTERSECT
    SELECT account_id FROM alliance.watchlist WHERE listed_on >= $listed_since
    ORDER BY account_id LIMIT 200
corridors:
  title: Totals between pairs of banks, with subtotals
  window_hours: [48, 168]
  parameters: {min_amount: [10, 100]}
  sql: |
    SELECT _owner AS bank, counterparty_bank, count(*) AS payment_count, sum(amount) AS total
    FROM alliance.transactions
    WHERE amount >= $min_amount AND channel <> 'cash' AND booked_at >= $since AND booked_at < $until
    GROUP BY ROLLUP (_owner, counterparty_bank) ORDER BY total DESC, 1, 2 LIMIT 200
