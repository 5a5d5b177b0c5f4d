# Prometheus alert rules for a Roadside origin. docs/operations.md says what to do about each.
# They expect every origin node to be scraped under the job "roadside-origin", as in prometheus.yml, or "roadside".
groups:
  - name: roadside-origin
    rules:
      - alert: RoadsideOriginNodeDown
        expr: up{job=~"roadside|roadside-origin"} == 0 or roadside_origin_ready == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "An origin node is down, catching up, or cut off from the majority"}
      - alert: RoadsideOriginMissingObjects
        expr: roadside_origin_missing_objects > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "An origin node lacks objects that no peer could give it, or that it could not store"}
      - alert: RoadsideOriginDamagedCopies
        expr: increase(roadside_origin_damaged_reads_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "An origin node's disk returned damaged bytes"}
      - alert: RoadsideOriginDiskFilling
        # Without an hour of readings, a few seconds of writing would forecast a full disk.
        expr: predict_linear(roadside_origin_disk_free_bytes[1d], 3 * 86400) < 0 and roadside_origin_disk_free_bytes offset 1h
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: "An origin node's disk will be full within three days"}
      - alert: RoadsideBackupOld
        # A nightly backup has half a day to end. An origin with no titles has nothing to lose yet.
        expr: >-
          (max by (folder) (roadside_origin_backup_folder_age_seconds) > 86400 or on () max(roadside_origin_backup_age_seconds) > 86400)
          and on () max(roadside_origin_titles) > 0
        for: 12h
        labels: {severity: ticket}
        annotations: {summary: "The origin has no whole backup from the last day {{- with $labels.folder }} in {{ . }}{{ end }}"}

  - name: roadside-fleet
    rules:
      - alert: RoadsideNoLeader
        expr: absent(roadside_fleet_leader == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No origin node leads the fleet, so nothing is planned or repaired"}
      - alert: RoadsideLeaderFlapping
        expr: sum(increase(roadside_fleet_terms_total[30m])) > 5
        labels: {severity: ticket}
        annotations: {summary: "The leader keeps changing"}
      - alert: RoadsideLeaderProblem
        expr: max(roadside_fleet_problem) == 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The leader cannot do its work; roadside status says why"}
      - alert: RoadsideAccessPointsDown
        expr: >-
          sum(roadside_fleet_access_points{health="down"})
          / sum(roadside_fleet_access_points{health=~"up|reconnecting|down"}) > 0.02
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Over 2% of the access points are down"}
      - alert: RoadsideEarlyRepairSlow
        expr: max(roadside_fleet_repair_urgent) == 1
        for: 45m
        labels: {severity: ticket}
        annotations: {summary: "Early chunks have been below their target copy counts for 45 minutes"}
      - alert: RoadsideRepairShortfall
        expr: max(roadside_fleet_repair_shortfall_bytes) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The remaining disks have no room for all the lost copies"}
      - alert: RoadsideRolloutSlow
        expr: max(roadside_fleet_rollout_age_seconds) > 8 * 3600
        labels: {severity: ticket}
        annotations: {summary: "A placement has been pending for over 8 hours"}
      - alert: RoadsideAccessPointsNotSwitching
        expr: max(roadside_fleet_unswitched_access_points) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Access points that are up do not serve the active placement"}
      - alert: RoadsideDevicesQuiet
        expr: max by (kind) (roadside_fleet_devices{state="quiet"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Devices of the kind {{ $labels.kind }} have gone quiet: {{ $value }}"}
      - alert: RoadsideReleaseHeld
        expr: max(roadside_fleet_held) == 1
        for: 12h
        labels: {severity: ticket}
        annotations: {summary: "Changes to the catalogue have been held back for 12 hours"}
      - alert: RoadsideTitlesHeld
        expr: max by (as, titles) (roadside_fleet_held_titles) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Held as {{ $labels.as }} since a restore, until an operator decides: {{ $labels.titles }}"}
      - alert: RoadsideLateShareHigh
        expr: max(roadside_fleet_late_share) > 0.25
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Access points cannot deliver a quarter of the chunks asked of them in time"}

  - name: roadside-passengers
    rules:
      # The leader has weighed the evidence already, so this waits no further. A new leader takes a while to learn it again.
      - alert: RoadsideRadioFault
        expr: max by (ap, fault) (roadside_fleet_radio_fault) == 1
        labels: {severity: ticket}
        annotations: {summary: "The radio of {{ $labels.ap }} is {{ $labels.fault }}, though the access point is up"}
      - alert: RoadsideLineStalls
        expr: max by (line) (roadside_fleet_line_stall_share) > 0.02 and max by (line) (roadside_fleet_line_stalled_seconds) > 30
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Passengers on line {{ $labels.line }} are stalled for over 2% of the time"}
      - alert: RoadsidePassengersStall
        expr: max(roadside_fleet_stall_share) > 0.02
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Passengers are stalled for over 2% of the time"}
      - alert: RoadsidePlayersRefused
        expr: sum(increase(roadside_fleet_player_failures_total[10m])) > 3 + 0.05 * sum(increase(roadside_fleet_starts_total[10m]))
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Tablets refuse their players a title or a chunk in over one view in twenty"}
      - alert: RoadsideHistoryFails
        expr: roadside_fleet_history_problem > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "An origin node can't write or read some of the history"}
      - alert: RoadsideCellularCapped
        expr: max(roadside_fleet_capped_vehicles) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Tablets have reached their monthly cap on cellular data"}
