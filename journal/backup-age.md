# Telling that backups have stopped

Nothing scheduled a backup, and nothing noticed when one had not run. A job that fails each night looks like one that works, until the restore.

## Choice

deploy/ has a timer and a service. A run that ends whole tells the origin how long ago it took its snapshot, and the origin keeps that time in etcd. Every node gives `roadside_origin_backup_age_seconds`, and `RoadsideBackupOld` fires once that has been over a day for 12 hours.

- The age is the snapshot's, not the run's end. A first run may take days, and what came meanwhile is not in it.
- The run sends a duration, so its machine's clock does not matter.
- With no backup the age is infinite, so "never" needs no rule of its own. The alert waits for the first title.
- A backup leaves the key out. A restored origin has had none, and its first backup may well be refused by the old folder.
- If the origin can't be told, the run still exits 0, and says so. The backup is whole, and the alert errs on the safe side.
- The service asserts that its folder is a mount point. Otherwise an unplugged disk would send the backup to the system's own.

| option | why not |
| --- | --- |
| Count each request for a snapshot | A run that then fails, or lacks a title, would count |
| A file for node_exporter, or systemd's state of the unit | Another machine to scrape, and no alert if nobody has set it up, which is the likeliest failure |
| Keep the time in a node's memory | A restart would raise the alert, or hide it |
| An entry in the audit log | The metric would have to search an archived log |

## Limits

[Each folder has its own age](bugs/second-backup-hides-a-stopped-one.md). Each run now writes one key, so two runs in a row no longer give the same snapshot.
The units were checked with `systemd-analyze verify` and by running their command, and not under a running systemd.
