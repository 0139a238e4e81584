# One policy for all four members. bank_04 holds no tables and is the only trusted escrow.
trusted_escrows: [bank_04]
host_for: ["*"]
tables:
  registry:
    # Names never leave, and identifiers only serve the join. These limits bind officers too.
    columns: {patient_id: [join], age_band: [group], patient_name: []}
    min_group_size: 10
rules:
  # The registry's standing rule: this requester's studies need no officer.
  - name: registry_studies
    when: contract.purpose == "medical_research" && contract.requester == "bank_01"
    action: approve
  - name: ad_measurement
    when: contract.purpose == "ad_measurement"
    action: approve
  # No rule names the model's function hash, so an officer of each owner reviews its source.
