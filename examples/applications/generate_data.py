"""Write the synthetic tables of the three applications to DIRECTORY/<bank>/<table>.parquet."""

import sys
from pathlib import Path

import duckdb

UNIFORM = "CREATE MACRO uniform(i, stream) AS (hash(i || '/' || stream) % 1000000) / 1000000"

LABELED_PAYMENTS = """
    SELECT i AS payment_id, amount, account_age_days, is_new_device,
        amount / 1000 - account_age_days / 2000 + is_new_device::INTEGER / 2
            + uniform(i, 'noise') / 5 > 0.7 AS is_fraud
    FROM (
        SELECT i, 1000 * uniform(i, 'amount') AS amount,
            (2000 * uniform(i, 'age'))::INTEGER AS account_age_days,
            uniform(i, 'device') < 0.3 AS is_new_device
        FROM range({first}, {first} + 2000) rows(i))"""

# Older patients are treated more often and readmitted more often. In every age band, the treatment
# lowers the readmission rate by 0.1, which a comparison that ignores age does not show.
PATIENTS = """
    SELECT i AS patient_id, 'patient_' || i AS patient_name, age_band, is_treated,
        uniform(i, 'outcome') < 0.15 + 0.15 * age_band - 0.1 * is_treated::INTEGER AS is_readmitted
    FROM (
        SELECT i, i % 4 AS age_band, uniform(i, 'treatment') < 0.15 + 0.22 * (i % 4) AS is_treated
        FROM range(20000) rows(i))"""

TABLES = {
    ("bank_01", "labeled_payments"): LABELED_PAYMENTS.format(first=0),
    ("bank_02", "labeled_payments"): LABELED_PAYMENTS.format(first=2000),
    ("bank_03", "labeled_payments"): LABELED_PAYMENTS.format(first=4000),
    ("bank_01", "cohort"): f"SELECT patient_id, is_treated, is_readmitted FROM ({PATIENTS})",
    ("bank_02", "registry"): f"SELECT patient_id, patient_name, age_band FROM ({PATIENTS})",
    ("bank_01", "purchases"): """
        SELECT md5((5000 * uniform(i, 'buyer'))::INTEGER::VARCHAR) AS email_hash,
            (5 + 200 * uniform(i, 'price'))::DECIMAL(10, 2) AS revenue,
            DATE '2026-11-01' + (30 * uniform(i, 'purchase'))::INTEGER AS purchased_on
        FROM range(3000) rows(i)""",
    ("bank_02", "impressions"): """
        SELECT md5((8000 * uniform(i, 'viewer'))::INTEGER::VARCHAR) AS email_hash,
            'campaign_' || i % 4 AS campaign,
            ['north', 'south', 'west'][1 + i % 3] AS region,
            DATE '2026-11-01' + (30 * uniform(i, 'view'))::INTEGER AS viewed_on
        FROM range(12000) rows(i)""",
}


def write_tables(output_directory: Path) -> None:
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute(UNIFORM)
        for (bank, table), query in TABLES.items():
            (output_directory / bank).mkdir(parents=True, exist_ok=True)
            connection.sql(query).write_parquet(str(output_directory / bank / f"{table}.parquet"))


if __name__ == "__main__":
    write_tables(Path(sys.argv[1]))
