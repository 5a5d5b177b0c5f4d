# Scrapes a roadside origin. prometheus.pem is a monitor's credential: see docs/deployment.md.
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
