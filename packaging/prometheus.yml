# An example: put the address of any router in the URL. See docs/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: zoneproof
    http_sd_configs:
      - url: http://10.0.1.9:8432/targets
        refresh_interval: 15s
