# The status did not name a site whose disk hung

Found by an independent fault test. A frozen site's `/readyz` was 503, and 80 s later the status was a green "settled".

The leader only inferred a bad disk from an order that was not saved, and a settled fleet gets none.

The heartbeat's report now says so, in key 50, which an earlier leader ignores. The status warns, and lists the sites as `disk_fails`. Plans and rollouts don't use it.

`TestADiskWhoseWritesHangServesRefusesRelaysAndRecovers` in internal/offer/ap checks the report.
