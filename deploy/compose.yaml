# One bank's nodes. /etc/tallyline holds the network file, and what `tallyline member init` made, owned by uid 710.
# Docker keeps all its volumes on one disk, and a bank refuses both copies of its journal there. So mount another disk
# at /mnt/tallyline-mirror, owned by uid 710 too.
#
# On the witness's machine:
#   docker compose run --rm witness witness --config /etc/tallyline/witness.toml --create-log    # once, ever
#   docker compose --profile witness up --detach
# On the validator's:
#   docker compose run --rm validator validator --config /etc/tallyline/validator.toml --create-log
#   docker compose --profile validator --profile services --profile monitoring up --detach

x-node: &node
  build: { context: .., dockerfile: deploy/Dockerfile }
  image: tallyline
  # The host's network keeps clients' addresses, which quotas go by.
  network_mode: host
  read_only: true
  cap_drop: [ALL]
  restart: unless-stopped
  stop_grace_period: 30s

x-monitoring: &monitoring
  profiles: [monitoring]
  network_mode: host
  restart: unless-stopped

services:
  validator:
    <<: *node
    profiles: [validator]
    command: [validator, --config, /etc/tallyline/validator.toml]
    volumes: ["/etc/tallyline:/etc/tallyline:ro", "validator:/var/lib/tallyline"]
    healthcheck: { test: [CMD, curl, --fail, --silent, "http://127.0.0.1:7101/ready"] }

  witness:
    <<: *node
    profiles: [witness]
    command: [witness, --config, /etc/tallyline/witness.toml]
    volumes: ["/etc/tallyline:/etc/tallyline:ro", "witness:/var/lib/tallyline"]
    healthcheck: { test: [CMD, curl, --fail, --silent, "http://127.0.0.1:7201/ready"] }

  gateway:
    <<: *node
    profiles: [services]
    command: [gateway, --config, /etc/tallyline/gateway.toml]
    volumes: ["/etc/tallyline:/etc/tallyline:ro"]
    healthcheck: { test: "curl --fail --silent http://127.0.0.1:7301/ready || curl --fail --silent --insecure https://127.0.0.1:7301/ready" }

  archive:
    <<: *node
    profiles: [services]
    command: [archive, --config, /etc/tallyline/archive.toml]
    volumes: ["/etc/tallyline:/etc/tallyline:ro", "archive:/var/lib/tallyline"]
    healthcheck: { test: "curl --fail --silent http://127.0.0.1:7401/ready || curl --fail --silent --insecure https://127.0.0.1:7401/ready" }

  delivery:
    <<: *node
    profiles: [services]
    command: [delivery, --config, /etc/tallyline/delivery.toml]
    volumes: ["/etc/tallyline:/etc/tallyline:ro"]
    ulimits: { nofile: 65536 }
    healthcheck: { test: "curl --fail --silent http://127.0.0.1:7601/ready || curl --fail --silent --insecure https://127.0.0.1:7601/ready" }

  bank:
    <<: *node
    profiles: [services]
    command: [bank, --config, /etc/tallyline/bank.toml]
    volumes: ["/etc/tallyline:/etc/tallyline:ro", "bank:/var/lib/tallyline", "/mnt/tallyline-mirror:/var/lib/tallyline/bank-mirror"]
    healthcheck: { test: "curl --fail --silent http://127.0.0.1:7501/ready || curl --fail --silent --insecure https://127.0.0.1:7501/ready" }

  prometheus:
    <<: *monitoring
    image: prom/prometheus:v3.5.0
    command: [--config.file=/etc/prometheus/prometheus.yml, --storage.tsdb.path=/prometheus, "--web.listen-address=127.0.0.1:9090"]
    volumes: ["./prometheus:/etc/prometheus:ro", "prometheus:/prometheus"]

  # Put the URLs that it must call in prometheus/alertmanager.yml first.
  alertmanager:
    <<: *monitoring
    image: prom/alertmanager:v0.28.1
    command: [--config.file=/etc/prometheus/alertmanager.yml, --storage.path=/alertmanager, "--web.listen-address=127.0.0.1:9093", --cluster.listen-address=]
    volumes: ["./prometheus:/etc/prometheus:ro", "alertmanager:/alertmanager"]

  grafana:
    <<: *monitoring
    image: grafana/grafana:12.1.0
    environment: { GF_SERVER_HTTP_ADDR: 127.0.0.1 }
    volumes:
      - ./grafana/datasource.yml:/etc/grafana/provisioning/datasources/tallyline.yml:ro
      - ./grafana/provider.yml:/etc/grafana/provisioning/dashboards/tallyline.yml:ro
      - ./grafana/dashboard.json:/var/lib/grafana/dashboards/tallyline.json:ro

volumes: { validator: {}, witness: {}, archive: {}, bank: {}, prometheus: {}, alertmanager: {} }
