# Example rules; see docs/monitoring.md. They assume one cluster, scraped as the job "kestrel".
groups:
  - name: kestrel-availability
    rules:
      - record: kestrel:replica_state
        expr: label_replace(kestrel_state{role=~"engine|sequencer"}, "group", "$1", "node", "(.+)-.")
      - alert: KestrelNodeDown
        expr: up{job="kestrel"} == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: KestrelNodeUnhealthy
        expr: kestrel_healthy == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.host }} has been unhealthy for a minute"
      - alert: KestrelNodeReceivesNothing
        expr: increase(kestrel_loop_batches_total[30s]) == 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has a hung event loop or no reachable peer"
      - alert: KestrelReplicaNeedsOperator
        expr: kestrel_state{state=~"blocked|failed"}
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.host }} is {{ $labels.state }}"
      - alert: KestrelGroupHasNoLeader
        expr: >-
          count by (group) (kestrel:replica_state)
          unless on (group) kestrel:replica_state{state="leader"}
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has no leader"
      - alert: KestrelGroupDegraded
        expr: count by (group) (kestrel:replica_state{state=~"leader|backup"}) < 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has {{ $value }} of 3 replicas"
      - alert: KestrelClockSkew
        expr: kestrel_replication_clock_skew_seconds > 1
        labels: {severity: warning}
        annotations:
          summary: "the wall clocks in the group of {{ $labels.node }} differ by {{ $value }} s"
      - alert: KestrelCheckpointsFail
        expr: increase(kestrel_replication_checkpoint_failures_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot store checkpoints"
      - alert: KestrelFrequentLeaderChanges
        expr: increase(kestrel_replication_view_changes_total[5m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} had over 5 view changes in 5 minutes"
      # One series for each broken link, with the hosts of both ends. A peer that is down has none.
      - record: kestrel:broken_link
        expr: >-
          (max by (node, host, peer) ({__name__=~"kestrel_(channel|replication|snapshot)_link_down"}) > 0)
          * on (peer) group_left (peer_host)
          max by (peer, peer_host) (label_replace(
            label_replace(kestrel_state, "peer", "$1", "node", "(.+)"), "peer_host", "$1", "host", "(.+)"))
      - alert: KestrelLinkBroken
        expr: kestrel:broken_link
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: >-
            the link between {{ $labels.node }} on {{ $labels.host }} and {{ $labels.peer }} on
            {{ $labels.peer_host }} is broken
      - alert: KestrelHostLosesLinks
        expr: >-
          count by (host) (count by (host, peer_host) (kestrel:broken_link)
            or count by (host, peer_host) (label_replace(label_replace(label_replace(kestrel:broken_link,
              "own_host", "$1", "host", "(.+)"), "host", "$1", "peer_host", "(.+)"),
              "peer_host", "$1", "own_host", "(.+)"))) > 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.host }} has broken links with {{ $value }} hosts"
      - alert: KestrelFixSessionWithoutGateway
        expr: kestrel_fix_unready_sessions > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has sessions that cannot trade"

  - name: kestrel-integrity
    rules:
      - alert: KestrelLedgerMismatch
        expr: increase(kestrel_gateway_ledger_mismatches_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} found a balance that differs from the stream"
      - alert: KestrelReplicaDivergence
        expr: increase(kestrel_replication_digest_mismatches_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has a state digest that differs from a peer's"
      - alert: KestrelStorageCorruption
        expr: >-
          kestrel_replication_corruptions_total > 0
          or kestrel_trade_journal_read_errors_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has read corrupt data since it started"
      - alert: KestrelExecutionHistoryUnavailable
        expr: increase(kestrel_gateway_history_unavailable_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} could not restate a client's executions"
      - alert: KestrelRefusedPackets
        expr: >-
          increase(kestrel_packets_unauthenticated_total[5m])
          + increase(kestrel_packets_incompatible_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} receives packets with another key, version or genesis"

  - name: kestrel-load
    rules:
      - alert: KestrelOrdersRejectedForStreamGap
        expr: increase(kestrel_gateway_stream_gap_rejects_total[1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} rejects orders because balances are unknown"
      - alert: KestrelSlowOrders
        expr: histogram_quantile(0.99, rate(kestrel_gateway_order_latency_seconds_bucket[1m])) > 0.001
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has a p99 order latency of {{ $value | humanizeDuration }}"
      - alert: KestrelStreamLag
        expr: kestrel_stream_lag_events > 240000
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value }} events behind the stream"
      - alert: KestrelDiskBehind
        expr: >-
          kestrel_replication_unsynced_bytes > 16 * 1024 * 1024
          or kestrel_trade_journal_lag_events > 3000000
          or increase(kestrel_replication_append_stalls_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} on {{ $labels.host }} writes faster than its disk syncs"
      - alert: KestrelDiskFilling
        expr: >-
          kestrel_disk_free_bytes < 0.1 * kestrel_disk_size_bytes
          or predict_linear(kestrel_disk_free_bytes[30m], 2 * 3600) < 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has under 10% or under two hours of disk space left"
      - alert: KestrelOrderRecordFilling
        expr: kestrel_record_bytes > 0.8 * (kestrel_record_limit_bytes > 0)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has used 80% of its order record's limit; archive a day"
      - alert: KestrelOrderRecordLoss
        expr: >-
          increase(kestrel_record_dropped_files_total[10m]) > 0
          or increase(kestrel_record_corrupt_files_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has lost a part of its order record"
      - alert: KestrelFeedDegraded
        expr: >-
          kestrel_feed_incomplete_messages > 0
          or increase(kestrel_feed_send_errors_total[1m]) > 0
          or increase(kestrel_feed_background_send_errors_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot send its feed, or lacks some of the day's messages"
      - alert: KestrelStandbyBehind
        expr: kestrel_admin_standby_failing > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has no current standby, so it confirms no action"
      - alert: KestrelReceiveDrops
        expr: increase(kestrel_udp_receive_drops_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} overflows its UDP receive buffer"
      - alert: KestrelEventLoopStalls
        expr: increase(kestrel_loop_stalls_total[1m]) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} repeatedly stalls for over 10 ms"
      - alert: KestrelAccountsNearLimit
        expr: kestrel_gateway_accounts_near_limit > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} accounts at {{ $labels.node }} are near their balance"
