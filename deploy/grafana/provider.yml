apiVersion: 1
providers:
  - { name: Tallyline, type: file, options: { path: /var/lib/grafana/dashboards } }
