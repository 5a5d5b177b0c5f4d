# Scrapes a roadside origin. prometheus.pem is a monitor's credential: see docs/deployment.md.
# At the default of a minute each, an alert could come two minutes after its cause.
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yml]

scrape_configs:
  - job_name: roadside-origin
    scheme: https
    tls_config:
      ca_file: prometheus.pem
      cert_file: prometheus.pem
      key_file: prometheus.pem
      server_name: origin.roadside.internal
    static_configs:
      - targets: ["origin1:7400", "origin2:7400", "origin3:7400"]
