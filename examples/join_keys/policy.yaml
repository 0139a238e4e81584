# Approves fraud investigations, and shares no join keys except the ids on the watchlist.
trusted_escrows: ["*"]
host_for: ["*"]
rules:
  - name: fraud
    when: >
      contract.purpose == "fraud_investigation"
      && contract.join_keys.all(key, key == "watchlist.account_id")
    action: approve
    allow_join_keys: true
