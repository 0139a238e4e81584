"""Joins over the local alliance's synthetic tables, which several benchmarks share."""

from consentry.devtools.synthetic.dataset import PERIOD_END

_PERIOD_FILTER = f"booked_at < TIMESTAMP '{PERIOD_END}'"

LARGE_JOIN = {
    "title": "Payments that are followed by a payment of the payee within the same hour",
    "sql": f"""
        WITH payments AS (
          SELECT account_id, counterparty_account_id, amount, booked_at, channel
          FROM alliance.transactions WHERE {_PERIOD_FILTER})
        SELECT incoming.channel, count(*) AS pair_count,
          sum(least(incoming.amount, outgoing.amount)) AS forwarded_amount
        FROM payments incoming
        JOIN payments outgoing ON outgoing.account_id = incoming.counterparty_account_id
          AND date_trunc('hour', outgoing.booked_at) = date_trunc('hour', incoming.booked_at)
        WHERE outgoing.booked_at > incoming.booked_at
        GROUP BY incoming.channel ORDER BY incoming.channel""",
}
_LARGE_PAYMENT = f"amount >= 2000 AND booked_at < TIMESTAMP '{PERIOD_END}'"
SELECTIVE_JOIN = {
    "title": "Large payments to high-risk accounts",
    "sql": f"""
        SELECT t.transaction_id, t.amount, a.customer_name
        FROM alliance.transactions t
        JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
        WHERE {_LARGE_PAYMENT} AND a.risk_score >= 90 ORDER BY t.transaction_id""",
}
