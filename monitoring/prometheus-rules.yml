# Alerts for a tiertrack network. They expect a job whose name starts with `tiertrack`, and a `view` token for the roots.
# Every root reports the same answers, so each rule merges the roots' series. See docs/alarms.md.
groups:
  - name: tiertrack-network
    rules:
      - alert: TiertrackNodeDown
        expr: up{job=~"tiertrack.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: TiertrackNoAnswers
        expr: absent(tiertrack_source_stale) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No root is giving answers, or the scrape's token is refused. No other rule about answers can fire.
      - alert: TiertrackNoLeader
        expr: tiertrack_root_has_leader == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Root {{ $labels.instance }} knows of no leader."
      - alert: TiertrackManyElections
        expr: max(changes(tiertrack_root_term[15m])) > 3
        labels: { severity: warning }
        annotations:
          summary: "The roots have held {{ $value }} elections in 15 minutes."
      - alert: TiertrackHubDisconnected
        expr: max by (hub) (tiertrack_root_hub_connected) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Hub {{ $labels.hub }} has no link to the roots."
      - alert: TiertrackHubSlowed
        expr: max by (hub) (tiertrack_root_hub_throttled) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The reports of hub {{ $labels.hub }} are being delayed to stay within the traffic limit."
      - alert: TiertrackTrafficNearLimit
        # The limit is 2% of raw volume by default, and more in a small fleet.
        expr: max(tiertrack_ingress_share) / max(tiertrack_ingress_share_limit) > 0.75
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Traffic to the roots is {{ $value | humanizePercentage }} of its limit."
      - alert: TiertrackDepotBehind
        expr: min by (depot) (tiertrack_source_stale) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Depot {{ $labels.depot }} has been stale for five minutes."
      - alert: TiertrackSensorsQuiet
        expr: min by (depot) (tiertrack_source_silent_sensors) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Depot {{ $labels.depot }} has {{ $value }} silent sensors."
      - alert: TiertrackLogFailing
        expr: increase(tiertrack_depot_log_failures_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Depot {{ $labels.instance }} has failed to write or read its log. Its disk may be full."
      - alert: TiertrackReadingsRejected
        expr: rate(tiertrack_depot_readings_rejected_total[5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Depot {{ $labels.instance }} keeps rejecting readings."

  - name: tiertrack-answers
    rules:
      - alert: TiertrackAnswerBehind
        expr: min by (query) (max by (query, instance) (tiertrack_answer_age_seconds)) > 300
        labels: { severity: warning }
        annotations:
          summary: "Part of {{ $labels.query }} is {{ $value | humanizeDuration }} behind."
      - alert: TiertrackAnswerIncomplete
        expr: min by (query) (max by (query, instance) (tiertrack_answer_stale_sources)) > 0
        for: 15m
        labels: { severity: info }
        annotations:
          summary: "A row of {{ $labels.query }} has {{ $value }} stale sources."

      # Copy these two for your own queries. The truth lies from `low` to `high`, so compare those with a limit, and never
      # `value`. They name queries of `tiertrack demo`.
      - alert: TiertrackVaccinesTooWarm
        expr: max without (instance) (tiertrack_answer_low{query="percentile_95_of_vaccines"}) > 12
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "One vaccine unit in twenty is certainly at {{ $value }} °C or more."
      - alert: TiertrackRegionMayBeOverLimit
        expr: max without (instance) (tiertrack_answer_high{query="share_over_own_limit"}) > 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Up to {{ $value | humanizePercentage }} of the units in {{ $labels.region }} are over their limits."
