# The alerts and the dashboard tell roles apart by these job names.
# A gateway, an archive, a delivery node or a bank that has a certificate serves only HTTPS. Then add to its job, with its own name:
#   scheme: https, tls_config: { server_name: bank.north.example }
# On a closed network the banks' positions need an auditor's pass, which lasts two days. Write it anew every day, with
# `tallyline pass --network network.toml --keys auditor.key > pass`, and add to the archives' job:
#   authorization: { credentials_file: pass }
global: { scrape_interval: 5s, evaluation_interval: 5s }
rule_files: [limits.yml, alerts.yml]
alerting: { alertmanagers: [{ static_configs: [{ targets: ["127.0.0.1:9093"] }] }] }
scrape_configs:
  - { job_name: tallyline-validator, static_configs: [{ targets: ["127.0.0.1:7101"] }] }
  - { job_name: tallyline-witness, static_configs: [{ targets: ["witness.internal:7201"] }] }
  - { job_name: tallyline-gateway, static_configs: [{ targets: ["127.0.0.1:7301"] }] }
  - { job_name: tallyline-archive, static_configs: [{ targets: ["127.0.0.1:7401"] }] }
  - { job_name: tallyline-delivery, static_configs: [{ targets: ["127.0.0.1:7601"] }] }
  - { job_name: tallyline-bank, static_configs: [{ targets: ["127.0.0.1:7501"] }] }
