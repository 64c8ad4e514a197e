# Prometheus alert rules. They assume that all nodes are scraped under the job name "minitable".
groups:
  - name: minitable
    rules:
      - alert: MinitableWritesLost
        expr: minitable_recent_losses > 0 or increase(minitable_sample_lost_histories_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: The source has gone back in time, and acknowledged writes were lost.
          description: minitable.lost_writes names the keys and the times, and the sample servers that kept copies.
      - alert: MinitableSampleDrifted
        expr: increase(minitable_sample_audit_mismatches_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: An audit found sample rows on {{ $labels.instance }} that differ from the source.
          description: The replica is rebuilt, but estimates were wrong until then. Suspect its disk or memory.
      - alert: MinitableSamplesStale
        expr: minitable_watermark_age_seconds > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A watermark is older than analysts accept by default.
          description: The console names the keys and the node that hold it back.
      - alert: MinitableTabletUnavailable
        expr: minitable_control_tablets{state="unavailable"} > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} tablets have no leader."
          description: minitable.tablets says what each of them waits for.
      - alert: MinitableLogDamaged
        expr: minitable_replication_damaged_replicas > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has lost entries of its log, and no replica has given them back."
          description: Start every node that has a replica. minitable.tablets says which are needed.
      - alert: MinitableControllersLeaderless
        expr: max(minitable_control_leader) < 1 or absent(minitable_control_leader)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The controllers have no leader.
          description: Writes go on, but samples cannot be read and nothing is repaired.
      - alert: MinitableTabletDegraded
        expr: minitable_control_tablets{state="degraded"} > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} tablets have been short of a replica for 15 minutes."
          description: Bring the server back, or add one for the repair to use.
      - alert: MinitableOutage
        expr: minitable_control_outage_servers > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} servers vanished together, and their replicas are not being rebuilt yet."
          description: Bring them back. If they are lost for good, pass their zone to minitable.end_maintenance.
      - alert: MinitableZoneAtRisk
        expr: minitable_control_zone_risks > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Some {{ $labels.part }} may not outlast the loss of one zone."
          description: minitable cluster status says what is missing.
      - alert: MinitableExpiryHeld
        expr: minitable_control_expiry_held_tables > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The rows of {{ $value }} tables expire late, since all nodes were stopped or their dates have leapt."
          description: Check the machines' dates, and then CALL minitable.accept_date().
      - alert: MinitableDataKept
        expr: minitable_control_kept_data > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} forgotten tables or files that were set aside wait for an operator."
          description: They may be the last copy of acknowledged writes. minitable.kept_data says what each holds.
      - alert: MinitableLogRepaired
        expr: minitable_replication_log_damaged_total > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damage in its log when it started."
          description: The other replicas give back what was lost. Suspect its disk. The alert ends at the node's next start.
      - alert: MinitableStoreRebuilt
        expr: increase(minitable_sample_store_failures_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: A sample's store on {{ $labels.instance }} failed, and was opened again or rebuilt.
          description: The node's log gives the cause. Suspect its disk.
      - alert: MinitableTabletStoreRebuilt
        expr: minitable_tablet_store_corruptions_total > 0
        labels: { severity: warning }
        annotations:
          summary: The tablet store on {{ $labels.instance }} failed a checksum, and is rebuilt from other replicas.
          description: Suspect its disk. The alert ends at the node's next start.
      - alert: MinitableScrubBehind
        expr: minitable_tablet_store_scrub_age_seconds > 7 * 24 * 3600
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Some files of the tablet store on {{ $labels.instance }} have not been verified for a week.
          description: Damage may gather unseen. Lower tablet.scrub_interval.
      - alert: MinitableExpiryBehind
        expr: minitable_tablet_expiry_lag_seconds > 6 * 3600
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Rows on {{ $labels.instance }} outlive their ttl by hours.
          description: Check the node's date. If it is right, raise ttl_every or tablet.sweep_bytes_per_second.
      - alert: MinitableAnswersOld
        expr: histogram_quantile(0.99, sum by (le) (rate(minitable_gateway_answer_age_seconds_bucket[5m]))) > 2.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: One answer in a hundred is more than 2.5 s old.
          description: minitable.slow_statements shows slow panels, and the console what holds a watermark back.
      - alert: MinitableBackupFailed
        expr: sum(minitable_control_backups_failed) > 0
        labels: { severity: warning }
        annotations:
          summary: A backup has failed, is damaged, or could not be expired.
          description: minitable.backup_history has the error.
      - alert: MinitableBackupMissing
        expr: sum(minitable_control_backups_missing) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The tables have no recent backup.
          description: Look in minitable.backup_schedules, backup_jobs and backup_history, or call minitable.schedule_backup.
      - alert: MinitableNodeDown
        expr: up{job="minitable"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: MinitableLinkCut
        expr: minitable_rpc_detours > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} of its peers only through another node."
          description: minitable cluster status names the links.
      - alert: MinitableDiskFilling
        expr: predict_linear(disk_free_bytes{job="minitable"}[1h], 6 * 3600) < 512 * 1024 * 1024
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: At this pace the disk of {{ $labels.instance }} will be full within six hours.
          description: Free some space, or add servers of its role; the cluster balances by itself.
      - alert: MinitableDiskFull
        expr: disk_free_bytes{job="minitable"} < 512 * 1024 * 1024
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The disk of {{ $labels.instance }} is full.
          description: Its replicas are about to fall behind, or have. Free some space.
      - alert: MinitableCertificateRefused
        expr: minitable_certificate_refused > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps its earlier certificates, since those in its folder do not work."
          description: Its log says why. Mend the files before it restarts.
      - alert: MinitableCertificateExpiring
        expr: minitable_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within two weeks.
          description: Run minitable certs again, and copy node.crt and node.key into its folder.
