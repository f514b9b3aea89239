# promtool test rules deploy/prometheus/alerts.test.yml
rule_files: [alerts.yml]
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
