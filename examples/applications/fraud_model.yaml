# Three banks train one fraud model on their pooled rows. A bank takes part only with enough rows,
# and the model is delivered only if it is accurate enough.
title: Pooled fraud model
purpose: fraud_model_training
owners: [bank_01, bank_02, bank_03]
recipients: [bank_01, bank_02, bank_03]
escrows: [bank_04]
sql: |
  SELECT amount, account_age_days, is_new_device, is_fraud
  FROM alliance.labeled_payments
  ORDER BY payment_id
function: fraud_model.py:train_model
conditions:
  pre: ["input.row_count >= 1000"]
  post: ["SELECT min(accuracy) >= 0.9 FROM result"]
