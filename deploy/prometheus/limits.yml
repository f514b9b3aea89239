# How far below zero each bank's net position may go, in minor units, before `BankOverLimit` fires. The scheme sets these.
# A position is a running total since the network began. So after a settlement, add to a bank's limit what it paid in, and
# take off what it was paid.
groups:
  - name: limits
    rules:
      - { record: "scheme:default_debit_limit", expr: vector(100000000) }
      # One line for each bank that has a limit of its own, by its index in the network file.
      - { record: "scheme:debit_limit", expr: vector(500000000), labels: { bank: "0" } }
