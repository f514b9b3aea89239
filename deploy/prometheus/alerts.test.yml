# promtool test rules deploy/prometheus/alerts.test.yml
rule_files: [limits.yml, alerts.yml]
group_eval_order: [limits, tallyline]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - { series: 'tallyline_validator_seals_total{instance="v"}', values: "0+150x20 3000+0x20" }
      - { series: 'tallyline_gateway_connected_validators{instance="g"}', values: "150+0x10 140+0x10 130+0x20" }
      - { series: 'tallyline_bank_feed_lag_seconds{instance="b"}', values: "1+0x20 15+15x20" }
    alert_rule_test:
      - { eval_time: 5m, alertname: BankStalled, exp_alerts: [] }
      - eval_time: 8m
        alertname: BankStalled
        exp_alerts:
          - exp_labels: { instance: b, severity: page }
            exp_annotations: { summary: No archive serves b its whole feed }
      - { eval_time: 5m, alertname: ValidatorNotSealing, exp_alerts: [] }
      - { eval_time: 5m, alertname: ValidatorsMissing, exp_alerts: [] }
      - eval_time: 8m
        alertname: ValidatorNotSealing
        exp_alerts:
          - exp_labels: { instance: v, severity: page }
            exp_annotations: { summary: v has sealed nothing for a minute }
      - eval_time: 8m
        alertname: ValidatorsMissing
        exp_alerts:
          - exp_labels: { instance: g, severity: ticket }
            exp_annotations: { summary: g reaches only 130 validators }

  - interval: 1m
    input_series:
      - { series: 'tallyline_validator_banks_with_high_outflow{instance="u"}', values: "0 0 0" }
      - { series: 'tallyline_validator_banks_with_high_outflow{instance="v"}', values: "0 0 1" }
    alert_rule_test:
      - { eval_time: 1m, alertname: BankOutflowHigh, exp_alerts: [] }
      - eval_time: 2m
        alertname: BankOutflowHigh
        exp_alerts:
          - exp_labels: { instance: v, severity: page }
            exp_annotations: { summary: "A bank has used half of what its customers may pay to other banks; the log of v names it" }

  # Bank 0 has a limit of its own, bank 1 has the default, and bank 2 is owed more than either.
  - interval: 1m
    input_series:
      - { series: 'tallyline_archive_net_position{instance="a",bank="0"}', values: "-500000000 -500000000 -500000001 0" }
      - { series: 'tallyline_archive_net_position{instance="a",bank="1"}', values: "-100000000 -100000001 0 0" }
      - { series: 'tallyline_archive_net_position{instance="a",bank="2"}', values: "600000000 600000001 500000001 0" }
      - { series: 'tallyline_ready{instance="a"}', values: "1 1 1 1" }
      - { series: 'tallyline_archive_net_position{instance="behind",bank="1"}', values: "-900000000+0x3" }
      - { series: 'tallyline_ready{instance="behind"}', values: "0 0 0 0" }
    alert_rule_test:
      - { eval_time: 0m, alertname: BankOverLimit, exp_alerts: [] }
      - eval_time: 1m
        alertname: BankOverLimit
        exp_alerts:
          - exp_labels: { bank: "1", severity: page }
            exp_annotations: { summary: "Bank 1 has paid out 100000001 more than it received, which is over its limit" }
      - eval_time: 2m
        alertname: BankOverLimit
        exp_alerts:
          - exp_labels: { bank: "0", severity: page }
            exp_annotations: { summary: "Bank 0 has paid out 500000001 more than it received, which is over its limit" }
      - { eval_time: 3m, alertname: BankOverLimit, exp_alerts: [] }
