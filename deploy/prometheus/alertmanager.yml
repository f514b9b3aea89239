# Alertmanager sends the alerts on. Put your own URLs in place of the three below, or nobody hears:
#   page       wakes whoever is on call
#   ticket     opens a ticket
#   heartbeat  a service outside this machine that raises an alarm when its calls stop, as they do if monitoring itself fails
# For mail, chat or a paging service, put its receiver in place of `webhook_configs`.
route:
  receiver: page
  group_by: [alertname]
  group_wait: 10s
  routes:
    - { receiver: ticket, matchers: ['severity="ticket"'], repeat_interval: 24h }
    - { receiver: heartbeat, matchers: ['severity="heartbeat"'], group_interval: 1m, repeat_interval: 1m }
receivers:
  - { name: page, webhook_configs: [{ url: "https://page.example/" }] }
  - { name: ticket, webhook_configs: [{ url: "https://ticket.example/" }] }
  - { name: heartbeat, webhook_configs: [{ url: "https://heartbeat.example/", send_resolved: false }] }
