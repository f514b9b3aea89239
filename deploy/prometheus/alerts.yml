# docs/operations.md says what to do about each.
groups:
  - name: tallyline
    rules:
      - alert: Heartbeat
        expr: vector(1)
        labels: { severity: heartbeat }
        annotations: { summary: Monitoring works. This always fires }
      - alert: NodeDown
        expr: up{job=~"tallyline-.*"} == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.job }} on {{ $labels.instance }} does not answer" }
      - alert: NodeNotReady
        expr: tallyline_ready == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.job }} on {{ $labels.instance }} is not ready; its /ready says why" }
      - alert: CertificateExpiring
        expr: (tallyline_certificate_expiry_seconds > 0) - time() < 2 * 86400
        labels: { severity: page }
        annotations: { summary: "The certificate of {{ $labels.job }} on {{ $labels.instance }} expires within two days" }
      - alert: LogLinesDropped
        expr: delta(tallyline_dropped_log_lines[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "Nothing reads the log of {{ $labels.job }} on {{ $labels.instance }}" }
      - alert: ValidatorNotSealing
        # Even an idle validator seals heartbeats.
        expr: rate(tallyline_validator_seals_total[1m]) == 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has sealed nothing for a minute" }
      - alert: WitnessUnreachable
        expr: tallyline_validator_witness_connected == 0
        for: 15s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot vote without its witness" }
      - alert: DraftsLost
        expr: tallyline_witness_drafts_lost == 1
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} and its validator have lost the record of signed drafts" }
      - alert: ClockLeap
        expr: tallyline_validator_clock_alarm == 1
        labels: { severity: page }
        annotations: { summary: "The clock of {{ $labels.instance }} disagrees with its witness or its log" }
      - alert: ArchivesHoldUpPruning
        expr: tallyline_validator_unarchived_seals > 3000
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Too few archives keep up with {{ $labels.instance }}, whose disk will fill until they do" }
      - alert: BankNearQuota
        expr: tallyline_validator_quota_used_percent > 75
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A bank will soon have as many accounts as {{ $labels.instance }} keeps for one" }
      - alert: BankOutflowHigh
        # It does not wait, since a thief empties a bucket in seconds. A lying bank can show its payments to few validators, so any one counts.
        expr: tallyline_validator_banks_with_high_outflow > 0
        labels: { severity: page }
        annotations: { summary: "A bank has used half of what its customers may pay to other banks; the log of {{ $labels.instance }} names it" }
      - alert: ProposalsNearQuota
        expr: tallyline_validator_later_quota_used_percent > 50
        for: 5m
        labels: { severity: page }
        annotations: { summary: "An archive's proposals have used half of the memory that {{ $labels.instance }} keeps for them" }
      - alert: DiskFilling
        expr: predict_linear(tallyline_validator_disk_free_bytes[15m], 3600) < 1e9
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} will stop stamping within an hour; is an archive holding up pruning?" }
      - alert: SlowCommit
        expr: >
          histogram_quantile(0.99, rate(tallyline_validator_sync_seconds_bucket[5m])) > 0.064
          or histogram_quantile(0.99, rate(tallyline_validator_witness_seconds_bucket[5m])) > 0.064
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The disk or the witness of {{ $labels.instance }} is slow" }
      - alert: Shedding
        expr: rate(tallyline_gateway_shed_payments_total[1m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.job }} on {{ $labels.instance }} is telling clients to retry later" }
      - alert: SlowPayments
        expr: histogram_quantile(0.99, rate(tallyline_gateway_bundle_seconds_bucket[5m])) > 0.256
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Payments through {{ $labels.instance }} take over 256 ms" }
      - alert: ValidatorsMissing
        # A tenth, which is half of the fifth that the default fault limits can do without.
        expr: tallyline_gateway_connected_validators < 0.9 * max_over_time(tallyline_gateway_connected_validators[7d])
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} reaches only {{ $value }} validators" }
      - alert: ArchiveBehind
        expr: tallyline_archive_past_perfect_lag_ms > 5000
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The past-perfect point of {{ $labels.instance }} is over 5 s old" }
      - alert: ArchiveDamaged
        expr: tallyline_archive_damaged > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has a damaged journal that no other archive has mended" }
      - alert: ArchiveColdFailing
        expr: tallyline_archive_cold_failing > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot move its history to cold storage" }
      - alert: ArchiveDiskFilling
        expr: predict_linear(tallyline_archive_disk_free_bytes[1h], 86400) < 1e9
        for: 15m
        labels: { severity: page }
        annotations: { summary: "The disk of {{ $labels.instance }} will be full within a day, and the archive will stop" }
      - alert: ArchiveLogStuck
        expr: tallyline_archive_stuck_logs > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot read on in some validator's log" }
      - alert: PaymentsInDoubt
        expr: tallyline_archive_bundles_in_doubt > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} skipped votes that may have confirmed payments" }
      - alert: PaymentsStranded
        expr: increase(tallyline_archive_stranded_payments_total[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} holds a payment that a bank's floor keeps from ending" }
      - alert: BankOverLimit
        # The limits are in limits.yml. An archive that is catching up shows old positions, so it is left out.
        expr: >
          max by (bank) (-tallyline_archive_net_position and on (instance) tallyline_ready == 1)
          > on (bank) (
            scheme:debit_limit
            or on (bank) 0 * max by (bank) (tallyline_archive_net_position) + scalar(scheme:default_debit_limit)
          )
        labels: { severity: page }
        annotations: { summary: 'Bank {{ $labels.bank }} has paid out {{ printf "%.0f" $value }} more than it received, which is over its limit' }
      - alert: PositionsHidden
        expr: absent(tallyline_archive_net_position) and on () max(tallyline_archive_confirmed_payments_total) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "No archive shows the banks' positions, so BankOverLimit cannot fire" }
      - alert: BankBehind
        expr: time() - tallyline_bank_caught_up_to_seconds > 60
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is not crediting incoming payments" }
      - alert: DeliveryFromArchives
        expr: rate(tallyline_delivery_from_archives_total[5m]) > 1 + rate(tallyline_delivery_from_gateways_total[5m]) / 9
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} gets many receipts late, from the archives" }
      - alert: DeliveryGaps
        expr: rate(tallyline_delivery_gaps_total[5m]) > 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps sending its clients to the archives" }
      - alert: BankStalled
        expr: tallyline_bank_feed_lag_seconds > 30
        labels: { severity: page }
        annotations: { summary: "No archive serves {{ $labels.instance }} its whole feed" }
      - alert: BankExceptionsStalled
        expr: tallyline_bank_exceptions_lag_seconds > 600
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is behind with disputed payments" }
      - alert: BankFeedFlawed
        expr: increase(tallyline_bank_bad_pages_total[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "An archive serves {{ $labels.instance }} items that do not verify" }
      - alert: BankDiskFilling
        expr: predict_linear(tallyline_bank_disk_free_bytes[1h], 86400) < 1e9
        for: 15m
        labels: { severity: page }
        annotations: { summary: "A disk of {{ $labels.instance }} will be full within a day, and the bank will stop" }
      - alert: BankJournalMended
        # A repair at the start is in the first sample, which `increase` does not count.
        expr: increase(tallyline_bank_repaired_files_total[1h]) > 0 or (tallyline_bank_repaired_files_total > 0 unless tallyline_bank_repaired_files_total offset 1h)
        labels: { severity: ticket }
        annotations: { summary: "A disk of {{ $labels.instance }} has damaged its journal, which was repaired" }
      - alert: BankJournalLost
        expr: tallyline_bank_lost_files > 0
        labels: { severity: page }
        annotations: { summary: "Part of the journal of {{ $labels.instance }} is damaged in both copies" }
      - alert: BankBackupFailing
        expr: tallyline_bank_backup_failing > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot make a whole backup" }
      - alert: BankIncomplete
        expr: tallyline_bank_incomplete > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} skipped lost history under an earlier release, so it gives no balances and should be added anew" }
      - alert: BankOrdersUndecided
        expr: increase(tallyline_bank_undecided_orders_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot get its orders confirmed" }
      - alert: BankPayBacksFailing
        expr: increase(tallyline_bank_failed_pay_backs_total[5m]) > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has been failing to send some payments back" }
      - alert: Evidence
        expr: tallyline_archive_accused_validators > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} holds evidence against a validator" }
