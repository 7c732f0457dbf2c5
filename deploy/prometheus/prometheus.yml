global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tandem # alerts.yml refers to this name.
    scheme: https
    tls_config:
      ca_file: ca.pem
      server_name: tandem-member
      # With a member certificate, usage metrics keep their tenant label.
      # cert_file: member.pem
      # key_file: member-key.pem
    static_configs:
      - targets: [10.0.0.1:7001, 10.0.1.1:7001, 10.0.2.1:7001] # nodes
      - targets: [10.0.0.1:7101, 10.0.1.1:7101, 10.0.2.1:7101] # gateways
      - targets: [10.0.0.1:2381, 10.0.1.1:2381, 10.0.2.1:2381] # coordinators
