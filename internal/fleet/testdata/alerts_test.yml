rule_files: [../../../deploy/alerts.yml]
tests:
  - name: a power cut pages, and a few dead access points do not
    input_series:
      - {series: 'roadside_fleet_access_points{health="up"}', values: 11950+0x10 11280+0x10}
      - {series: 'roadside_fleet_access_points{health="down"}', values: 50+0x10 720+0x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: RoadsideAccessPointsDown}
      - eval_time: 14m
        alertname: RoadsideAccessPointsDown
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Over 2% of the access points are down"}
  - name: a change of leader is quiet, and the lack of one pages
    input_series:
      - {series: 'roadside_fleet_leader{instance="a"}', values: 1+0x4 0+0x15}
      - {series: 'roadside_fleet_leader{instance="b"}', values: 0+0x4 1+0x5 0+0x9}
    alert_rule_test:
      - {eval_time: 9m, alertname: RoadsideNoLeader}
      - eval_time: 14m
        alertname: RoadsideNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No origin node leads the fleet, so nothing is planned or repaired"}
