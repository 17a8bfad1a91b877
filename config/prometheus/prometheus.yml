global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: kestrel
    file_sd_configs:
      - files: [kestrel-*.json]  # docs/monitoring.md shows how to generate it.
