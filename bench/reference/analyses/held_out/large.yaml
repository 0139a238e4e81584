# Held out from tuning. bench/reference/workload.py describes the fields.
reciprocal_flows:
  title: Pairs of accounts by whether money flows in one direction or in both
  parameters: {min_total: [1000, 10000]}
  sql: |
    WITH pairs AS (
      SELECT account_id AS payer, counterparty_account_id AS payee, sum(amount) AS total
      FROM alliance.transactions WHERE booked_at < $until GROUP BY 1, 2)
    SELECT a.total IS NOT NULL AND b.total IS NOT NULL AS is_reciprocal,
      greatest(a.total, b.total) >= $min_total AS is_large, count(*) AS pair_count,
      sum(abs(coalesce(a.total, 0) - coalesce(b.total, 0))) AS net_amount
    FROM (FROM pairs WHERE payer < payee) AS a
    FULL JOIN (FROM pairs WHERE payer > payee) AS b ON b.payer = a.payee AND b.payee = a.payer
    GROUP BY 1, 2 ORDER BY 1, 2
automated_days:
  title: Payments by whether the account had an automated session that day, with all subtotals
  parameters: {min_percent: [30, 80]}
  sql: |
    WITH daily AS (
      SELECT account_id, started_at::DATE AS started_on,
        max(bot_score) * 100 >= $min_percent AS is_automated
      FROM alliance.sessions GROUP BY 1, 2)
    SELECT grouping(d.is_automated, t.status) AS level, d.is_automated, t.status,
      count(*) AS payment_count, exp(avg(ln(t.amount))) AS geometric_mean
    FROM alliance.transactions t
    LEFT JOIN daily d ON d.account_id = t.account_id AND d.started_on = t.booked_at::DATE
    WHERE t.booked_at < $until GROUP BY CUBE (d.is_automated, t.status) ORDER BY 1, 2, 3
