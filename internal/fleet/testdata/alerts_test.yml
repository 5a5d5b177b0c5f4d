rule_files: [../../../deploy/alerts.yml]
tests:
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
