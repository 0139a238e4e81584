# A researcher (bank_01) knows treatments and outcomes, but lacks the confounder, age, which a
# registry (bank_02) holds. Comparing within age bands gives the treatment's effect.
title: Readmission by treatment, adjusted for age
purpose: medical_research
owners: [bank_01, bank_02]
escrows: [bank_04]
sql: |
  SELECT r.age_band, c.is_treated, count(*) AS patient_count,
    avg(c.is_readmitted::INTEGER) AS readmission_rate
  FROM bank_01.cohort c
  JOIN bank_02.registry r ON r.patient_id = c.patient_id
  GROUP BY r.age_band, c.is_treated
  ORDER BY r.age_band, c.is_treated
