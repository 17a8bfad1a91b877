# Input of `promtool test rules`.
rule_files: [../../config/prometheus/alerts.yml]
evaluation_interval: 5s
tests:
  - name: one group loses its leader while another is healthy
    interval: 5s
    input_series:
      - {series: 'kestrel_state{node="engine-10-0",role="engine",state="leader"}', values: 1x12 stale}
      - {series: 'kestrel_state{node="engine-10-1",role="engine",state="backup"}', values: 1x40}
      - {series: 'kestrel_state{node="engine-10-2",role="engine",state="backup"}', values: 1x40}
      - {series: 'kestrel_state{node="sequencer-0",role="sequencer",state="leader"}', values: 1x40}
      - {series: 'kestrel_state{node="sequencer-1",role="sequencer",state="backup"}', values: 1x40}
      - {series: 'kestrel_state{node="sequencer-2",role="sequencer",state="backup"}', values: 1x40}
      - {series: 'kestrel_state{node="gateway-0",role="gateway",state="ready"}', values: 1x40}
    alert_rule_test:
      - {eval_time: 1m, alertname: KestrelGroupHasNoLeader, exp_alerts: []}
      - eval_time: 3m
        alertname: KestrelGroupHasNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, group: engine-10}
            exp_annotations: {summary: engine-10 has no leader}
      - eval_time: 3m
        alertname: KestrelGroupDegraded
        exp_alerts:
          - exp_labels: {severity: warning, group: engine-10}
            exp_annotations: {summary: engine-10 has 2 of 3 replicas}

  - name: corruption that was found before the first scrape
    interval: 5s
    input_series:
      - {series: 'kestrel_replication_corruptions_total{node="engine-0-0"}', values: 1x12}
      - {series: 'kestrel_replication_corruptions_total{node="engine-0-1"}', values: 0x12}
    alert_rule_test:
      - eval_time: 1m
        alertname: KestrelStorageCorruption
        exp_alerts:
          - exp_labels: {severity: critical, node: engine-0-0}
            exp_annotations: {summary: engine-0-0 has read corrupt data since it started}

  - name: disks that are nearly full, filling fast and steady
    interval: 30s
    input_series:
      - {series: 'kestrel_disk_free_bytes{node="sequencer-0"}', values: 900x20}
      - {series: 'kestrel_disk_free_bytes{node="sequencer-1"}', values: 9000-50x20}
      - {series: 'kestrel_disk_free_bytes{node="sequencer-2"}', values: 9000-1x20}
      - {series: 'kestrel_disk_size_bytes{node="sequencer-0"}', values: 10000x20}
      - {series: 'kestrel_disk_size_bytes{node="sequencer-1"}', values: 10000x20}
      - {series: 'kestrel_disk_size_bytes{node="sequencer-2"}', values: 10000x20}
    alert_rule_test:
      - eval_time: 9m
        alertname: KestrelDiskFilling
        exp_alerts:
          - exp_labels: {severity: critical, node: sequencer-0}
            exp_annotations: {summary: sequencer-0 has under 10% or under two hours of disk space left}
          - exp_labels: {severity: critical, node: sequencer-1}
            exp_annotations: {summary: sequencer-1 has under 10% or under two hours of disk space left}

  - name: one order record is filling, and another is turned off
    interval: 1m
    input_series:
      - {series: 'kestrel_record_bytes{node="engine-0-0"}', values: 70 81}
      - {series: 'kestrel_record_limit_bytes{node="engine-0-0"}', values: 100 100}
      - {series: 'kestrel_record_bytes{node="engine-0-1"}', values: 5 5}
      - {series: 'kestrel_record_limit_bytes{node="engine-0-1"}', values: 0 0}
    alert_rule_test:
      - eval_time: 1m
        alertname: KestrelOrderRecordFilling
        exp_alerts:
          - exp_labels: {severity: warning, node: engine-0-0}
            exp_annotations: {summary: "engine-0-0 has used 80% of its order record's limit; archive a day"}

  - name: one replica has copied its feed from its peers, and another has not
    interval: 1m
    input_series:
      - {series: 'kestrel_feed_incomplete_messages{node="engine-0-0"}', values: 9 9 0x8}
      - {series: 'kestrel_feed_incomplete_messages{node="engine-0-1"}', values: 9x10}
    alert_rule_test:
      - eval_time: 6m
        alertname: KestrelFeedDegraded
        exp_alerts:
          - exp_labels: {severity: warning, node: engine-0-1}
            exp_annotations: {summary: "engine-0-1 cannot send its feed, or lacks some of the day's messages"}

  - name: one host loses its links to two others
    interval: 5s
    input_series:
      - {series: 'kestrel_state{node="engine-0-0",host="a"}', values: 1x12}
      - {series: 'kestrel_state{node="engine-0-2",host="c"}', values: 1x12}
      - {series: 'kestrel_channel_link_down{node="gateway-0",host="a",peer="engine-0-2"}', values: 1x12}
      - {series: 'kestrel_channel_link_down{node="gateway-1",host="b",peer="engine-0-0"}', values: 1x12}
      - {series: 'kestrel_channel_link_down{node="gateway-1",host="b",peer="engine-0-2"}', values: 0x12}
      - {series: 'kestrel_channel_link_down{node="gateway-1",host="b",peer="engine-1-2"}', values: 1x12}
    alert_rule_test:
      - eval_time: 1m
        alertname: KestrelHostLosesLinks
        exp_alerts:
          - exp_labels: {severity: critical, host: a}
            exp_annotations: {summary: a has broken links with 2 hosts}
      - eval_time: 1m
        alertname: KestrelLinkBroken
        exp_alerts:
          - exp_labels: {severity: warning, node: gateway-0, host: a, peer: engine-0-2, peer_host: c}
            exp_annotations: {summary: the link between gateway-0 on a and engine-0-2 on c is broken}
          - exp_labels: {severity: warning, node: gateway-1, host: b, peer: engine-0-0, peer_host: a}
            exp_annotations: {summary: the link between gateway-1 on b and engine-0-0 on a is broken}

  - name: a trade journal that lags while the log keeps up
    interval: 5s
    input_series:
      - {series: 'kestrel_trade_journal_lag_events{node="sequencer-0",host="a"}', values: 4000000x40}
      - {series: 'kestrel_trade_journal_lag_events{node="sequencer-1",host="b"}', values: 200000x40}
    alert_rule_test:
      - eval_time: 3m
        alertname: KestrelDiskBehind
        exp_alerts:
          - exp_labels: {severity: warning, node: sequencer-0, host: a}
            exp_annotations: {summary: sequencer-0 on a writes faster than its disk syncs}
