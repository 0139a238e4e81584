# Held out from tuning. bench/reference/workload.py describes the fields.
nearby_sessions:
  title: Night-time sessions near a raided call centre
  window_hours: [72, 336]
  parameters: {latitude: [48, 54], longitude: [7, 14], radius_km: [10, 40]}
  sql: |
    SELECT session_id, _owner AS bank, account_id, started_at, bot_score,
      12742 * asin(sqrt(sin(radians(latitude - $latitude) / 2) ** 2 + cos(radians(latitude))
        * cos(radians($latitude)) * sin(radians(longitude - $longitude) / 2) ** 2)) AS distance_km
    FROM alliance.sessions
    WHERE started_at >= $since AND started_at < $until AND distance_km <= $radius_km
      AND hour(started_at AT TIME ZONE 'Europe/Berlin') NOT BETWEEN 7 AND 19
    ORDER BY started_at DESC, session_id LIMIT 200
session_signals:
  title: Risk signals of automated sessions, by operating system
  window_hours: [24, 168]
  parameters: {min_percent: [20, 70]}
  sql: |
    SELECT signal, s.client.os AS os, count(*) AS session_count,
      bool_or(s.client.is_emulator) AS has_emulator, avg(s.bot_score) AS mean_score,
      list(DISTINCT s._owner ORDER BY s._owner) AS banks
    FROM alliance.sessions s, unnest(s.signals) AS listed(signal)
    WHERE s.bot_score * 100 >= $min_percent AND s.started_at >= $since AND s.started_at < $until
    GROUP BY ALL ORDER BY ALL
fingerprint_links:
  title: Other accounts that were opened in the browsers of a case
  window_hours: [168, 504]
  parameters: {accounts: accounts}
  sql: |
    WITH recent AS (FROM alliance.sessions WHERE started_at BETWEEN $since AND $until)
    SELECT DISTINCT ON (account_id) account_id, fingerprint, client, signals, started_at
    FROM recent SEMI JOIN (FROM recent WHERE account_id IN $accounts) AS known USING (fingerprint)
    WHERE account_id NOT IN $accounts
    ORDER BY account_id, started_at DESC, session_id LIMIT 200
disputed_payees:
  title: Payees of the transfers that customers disputed for one reason
  window_hours: [48, 168]
  parameters: {reason: {choice: [unauthorized, not_received, impersonation, investment]}}
  sql: |
    SELECT t.counterparty_account_id, count(*) AS dispute_count, sum(d.claimed_amount) AS claimed,
      count_if((d.details ->> '$.police.is_reported')::BOOLEAN) AS reported_count,
      max(d.filed_at - t.booked_at::TIMESTAMPTZ) AS longest_delay
    FROM alliance.disputes d JOIN alliance.transactions t USING (_owner, transaction_id)
    WHERE (d.details ->> 'reason') = $reason AND d.filed_at >= $since
      AND t.channel NOT IN ('card', 'cash') AND t.booked_at >= $since AND t.booked_at < $until
    GROUP BY 1 ORDER BY claimed DESC, 1 LIMIT 200
reported_phones:
  title: New customers whose phone number appears in victims' statements
  window_hours: [168, 720]
  parameters: {opened_since: {days_ago: [365, 1100]}}
  sql: |
    WITH reported AS (
      SELECT regexp_extract(narrative, '\+49[0-9]{9,11}') AS phone, count(*) AS report_count,
        string_agg(DISTINCT _owner, ', ' ORDER BY _owner) AS reporting_banks,
        arg_max(narrative, (filed_at, _owner, dispute_number)) AS latest_statement
      FROM alliance.disputes
      WHERE filed_at >= $since AND filed_at < $until AND narrative NOT ILIKE '%seller%' GROUP BY 1)
    SELECT a._owner AS bank, a.account_id, a.customer_name, r.*
    FROM reported r JOIN alliance.accounts a USING (phone)
    WHERE a.opened_on >= $opened_since ORDER BY report_count DESC, a.account_id LIMIT 200
leading_digits:
  title: Leading digits of the amounts paid to one bank, by channel
  window_hours: [24, 168]
  parameters: {bank: {choice: [bank_01, bank_02, bank_03]}}
  sql: |
    PIVOT (
      SELECT left(amount::VARCHAR, 1) AS digit, channel FROM alliance.transactions
      WHERE counterparty_bank = $bank AND amount >= 10
        AND booked_at >= $since AND booked_at < $until)
    ON channel IN ('card', 'sepa', 'instant', 'wire') USING count(*) GROUP BY digit ORDER BY digit
case_top_payments:
  title: The three largest payments of each account in a case, and their share of its outflow
  window_hours: [336, 1440]
  parameters: {accounts: accounts}
  sql: |
    SELECT t.* EXCLUDE (device_id, ip_address), t.amount * r.rate AS euro_amount,
      euro_amount / sum(euro_amount) OVER (PARTITION BY t.account_id) AS share
    FROM alliance.transactions t
    JOIN (VALUES ('EUR', 1.0), ('USD', 0.92), ('GBP', 1.17), ('CHF', 1.05), ('PLN', 0.23),
      ('TRY', 0.025), ('AED', 0.25)) AS r(currency, rate) ON r.currency = t.currency
    WHERE t.account_id IN $accounts AND t.booked_at >= $since AND t.booked_at < $until
    QUALIFY row_number() OVER (
      PARTITION BY t.account_id ORDER BY euro_amount DESC, t.transaction_id) <= 3
    ORDER BY t.account_id, t.transaction_id
