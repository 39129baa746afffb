# Prometheus rules for one Picket cluster, scraped as the job "picket". See docs/reference/monitoring.md.
groups:
  - name: picket
    rules:
      - alert: PicketSearchesRefused
        expr: sum by (reason) (rate(picket_gateway_refusals_total{procedure=~".*SearchService.*", code=~"unavailable|resource_exhausted|internal|unknown"}[2m])) > 0.1
        for: 2m
        labels: {severity: page}
      - alert: PicketNoGatewayReady
        expr: absent(picket_gateway_ready == 1)
        for: 30s
        labels: {severity: page}
      - alert: PicketStoreWithoutLeader
        expr: (sum(picket_store_leader) or vector(0)) < 2
        for: 30s
        labels: {severity: page}
      - alert: PicketSearchesPartial
        expr: sum(rate(picket_gateway_partial_total[2m])) > 0.1
        for: 2m
        labels: {severity: page}
      - alert: PicketStoreDiskFullOrFailing
        expr: picket_store_disk_full == 1 or picket_store_disk_failing == 1
        labels: {severity: page}
      - alert: PicketSearchesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(picket_gateway_request_seconds_bucket{procedure=~".*/Search"}[5m]))) > 0.08
        for: 10m
        labels: {severity: ticket}
      - alert: PicketNodeDown
        expr: up{job="picket"} == 0
        for: 2m
        labels: {severity: ticket}
      - alert: PicketNodeNotReady
        expr: picket_gateway_ready == 0 or picket_store_ready == 0 or picket_index_ready == 0
        for: 10m
        labels: {severity: ticket}
      - alert: PicketClocksDrifting
        expr: picket_gateway_clock_uncertainty_seconds > 0.1
        for: 2m
        labels: {severity: ticket}
      - alert: PicketIndexStalled
        expr: picket_index_lag_seconds > 30
        labels: {severity: ticket}
      - alert: PicketIndexBehind
        expr: >-
          picket_index_version_revision < scalar(max(picket_gateway_version_revision offset 1m)) or
          picket_index_permission_revision < scalar(max(picket_gateway_permission_revision offset 1m))
        for: 2m
        labels: {severity: ticket}
      - alert: PicketCertificateExpiring
        expr: picket_node_certificate_seconds_left < 30 * 86400
        labels: {severity: ticket}
      - alert: PicketDiskFilling
        expr: >-
          picket_node_disk_free_bytes < picket_node_disk_size_bytes / 5
          or predict_linear(picket_node_disk_free_bytes[1d], 7 * 86400) < 0
        for: 10m
        labels: {severity: ticket}
      - alert: PicketDiskNearlyFull
        expr: picket_node_disk_free_bytes < picket_node_disk_size_bytes / 20
        labels: {severity: page}
      - alert: PicketStoreNotScrubbed
        expr: increase(picket_store_scrubs_total[3d]) == 0 and picket_store_scrubs_total offset 3d
        labels: {severity: ticket}
      - alert: PicketDiskDamaged
        expr: picket_store_damaged == 1 or picket_store_repairs_total > 0 or picket_index_content_damaged_total > 0
        labels: {severity: ticket}
      - alert: PicketArchiveLagging
        expr: min(picket_archive_lag_seconds) > 10
        for: 1m
        labels: {severity: page}
      - alert: PicketArchiveNeedsAttention
        expr: picket_archive_warnings > 0
        for: 15m
        labels: {severity: ticket}
      - alert: PicketSourceClosed
        expr: min by (source) (picket_source_age_seconds / picket_source_max_lag_seconds) >= 1
        labels: {severity: page}
      - alert: PicketSourceLagging
        expr: min by (source) (picket_source_age_seconds / picket_source_max_lag_seconds) > 0.1
        for: 10m
        labels: {severity: ticket}
      - alert: PicketFeedStale
        expr: min by (source) (picket_source_age_seconds{kind="sync"}) > 2 * 86400
        labels: {severity: ticket}
