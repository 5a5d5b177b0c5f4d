rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a faulty radio is named at once, and a line only once it has stalled for a while
    interval: 15s
    input_series:
      - {series: 'roadside_fleet_radio_fault{ap="Quay", fault="quiet", instance="a"}', values: _x4 1x8}
      - {series: 'roadside_fleet_line_stall_share{line="7"}', values: 0.1x12}
      - {series: 'roadside_fleet_line_stalled_seconds{line="7"}', values: 60x12}
      - {series: 'roadside_fleet_line_stall_share{line="night"}', values: 0.1x12}
      - {series: 'roadside_fleet_line_stalled_seconds{line="night"}', values: 4x12}
    alert_rule_test:
      - {eval_time: 45s, alertname: RoadsideRadioFault}
      - eval_time: 1m
        alertname: RoadsideRadioFault
        exp_alerts:
          - exp_labels: {severity: ticket, ap: Quay, fault: quiet}
            exp_annotations: {summary: "The radio of Quay is quiet, though the access point is up"}
      - eval_time: 2m
        alertname: RoadsideLineStalls
        exp_alerts:
          - exp_labels: {severity: ticket, line: "7"}
            exp_annotations: {summary: "Passengers on line 7 are stalled for over 2% of the time"}
  - name: held titles are named
    interval: 1m
    input_series:
      - {series: 'roadside_fleet_held_titles{as="replaced", titles="Dawn, Dusk"}', values: 2x10}
      - {series: 'roadside_fleet_held_titles{as="taken down", titles=""}', values: 0x10}
    alert_rule_test:
      - eval_time: 6m
        alertname: RoadsideTitlesHeld
        exp_alerts:
          - exp_labels: {severity: ticket, as: replaced, titles: "Dawn, Dusk"}
            exp_annotations: {summary: "Held as replaced since a restore, until an operator decides: Dawn, Dusk"}
  - name: a power cut pages, and a few dead access points do not
    interval: 1m
    input_series:
      - {series: 'roadside_fleet_access_points{health="up"}', values: 11950x10 11280x10}
      - {series: 'roadside_fleet_access_points{health="down"}', values: 50x10 720x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: RoadsideAccessPointsDown}
      - eval_time: 14m
        alertname: RoadsideAccessPointsDown
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Over 2% of the access points are down"}
  - name: a change of leader is quiet, and the lack of one pages
    interval: 1m
    input_series:
      - {series: 'roadside_fleet_leader{instance="a"}', values: 1x4 0x15}
      - {series: 'roadside_fleet_leader{instance="b"}', values: 0x4 1x5 0x9}
    alert_rule_test:
      - {eval_time: 9m, alertname: RoadsideNoLeader}
      - eval_time: 14m
        alertname: RoadsideNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No origin node leads the fleet, so nothing is planned or repaired"}
  - name: a restart of a node is quiet, and a dead one pages, under either name of the job
    interval: 1m
    input_series:
      - {series: 'up{job="roadside-origin", instance="a"}', values: 1 1 0 1x2 0x5}
      - {series: 'up{job="roadside", instance="b"}', values: 1x5 0x5}
      - {series: 'up{job="another", instance="c"}', values: 0x11}
    alert_rule_test:
      - {eval_time: 5m, alertname: RoadsideOriginNodeDown}
      - eval_time: 8m
        alertname: RoadsideOriginNodeDown
        exp_alerts:
          - exp_labels: {severity: page, job: roadside-origin, instance: a}
            exp_annotations: {summary: "An origin node is down, catching up, or cut off from the majority"}
          - exp_labels: {severity: page, job: roadside, instance: b}
            exp_annotations: {summary: "An origin node is down, catching up, or cut off from the majority"}
  - name: a disk that keeps filling raises a ticket, but its first readings forecast nothing
    interval: 1m
    input_series:
      - {series: 'roadside_origin_disk_free_bytes{instance="a"}', values: 2000-1x480}
    promql_expr_test:
      - {eval_time: 30m, expr: 'ALERTS{alertname="RoadsideOriginDiskFilling"}'}
    alert_rule_test:
      - eval_time: 8h
        alertname: RoadsideOriginDiskFilling
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: "An origin node's disk will be full within three days"}
  - name: quiet devices raise a ticket for their kind, and new ones do not
    interval: 1m
    input_series:
      - {series: 'roadside_fleet_devices{kind="tablet", state="quiet"}', values: 3x70}
      - {series: 'roadside_fleet_devices{kind="ap", state="quiet"}', values: 0x70}
      - {series: 'roadside_fleet_devices{kind="ap", state="new"}', values: 9x70}
    alert_rule_test:
      - {eval_time: 20m, alertname: RoadsideDevicesQuiet}
      - eval_time: 35m
        alertname: RoadsideDevicesQuiet
        exp_alerts:
          - exp_labels: {severity: ticket, kind: tablet}
            exp_annotations: {summary: "Devices of the kind tablet have gone quiet: 3"}
  - name: a slow nightly backup is quiet, and a missed one is not
    interval: 5m
    input_series:
      - {series: 'roadside_origin_backup_age_seconds{instance="a"}', values: 0+300x360 21600+300x500}
      - {series: 'roadside_origin_backup_age_seconds{instance="catching up"}', values: 0x860}
      - {series: 'roadside_origin_titles{instance="a"}', values: 3x860}
    alert_rule_test:
      - {eval_time: 30h, alertname: RoadsideBackupOld}
      - {eval_time: 60h, alertname: RoadsideBackupOld}
      - eval_time: 61h
        alertname: RoadsideBackupOld
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The origin has no whole backup from the last day"}
  - name: a backup that has stopped is named, though another goes on
    interval: 5m
    input_series:
      - {series: 'roadside_origin_backup_folder_age_seconds{instance="a",folder="near:/backup"}', values: 3600x460}
      - {series: 'roadside_origin_backup_folder_age_seconds{instance="a",folder="far:/backup"}', values: 0+300x460}
      - {series: 'roadside_origin_backup_age_seconds{instance="a"}', values: 0+300x460}
      - {series: 'roadside_origin_titles{instance="a"}', values: 3x460}
    alert_rule_test:
      - eval_time: 37h
        alertname: RoadsideBackupOld
        exp_alerts:
          - exp_labels: {severity: ticket, folder: "far:/backup"}
            exp_annotations: {summary: "The origin has no whole backup from the last day in far:/backup"}
  - name: an origin that was never backed up is named once it has had titles for half a day
    interval: 5m
    input_series:
      - {series: 'roadside_origin_backup_age_seconds{instance="a"}', values: Inf+0x360}
      - {series: 'roadside_origin_titles{instance="a"}', values: 0x180 1x180}
    alert_rule_test:
      - {eval_time: 26h, alertname: RoadsideBackupOld}
      - eval_time: 28h
        alertname: RoadsideBackupOld
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The origin has no whole backup from the last day"}
