# A backup to a URL stayed on this machine

Found by an independent test of the commands, by a model.

## How it showed

`roadside backup s3://backups/roadside` said "backed up 1 title version to s3://backups/roadside", and exited 0. It had written the folder `./s3:/backups/roadside`. The origin takes a bucket, so an operator may well give the backup one.

## Cause

A URL is a good relative path. `init`, `restore --data`, `origin --data`, `ap --dir`, `tablet --spool` and others that make folders take their paths in the same way.

## Fix

`checkPaths` in internal/cli/program runs before every command of the three programs. It takes an argument for a path if the usage line calls it DIR, FILE, SOURCE or GTFS, and a flag if its help calls it a file, folder or feed. So a new flag is covered by being described.

| form | verdict |
| --- | --- |
| `s3://bucket`, `host:/folder`, `user@host:folder` | Refused, even if the folder exists: the bug itself will have made it |
| `remote:bucket`, `host:9000/bucket` | Refused, unless a file of that name exists, such as `Alien:Covenant.mp4` |
| `nightly-2027-01-10T05:00`, `Mission: Impossible.mp4`, `C:\backups`, anything after `./` or `/` | Taken |

| option | why not |
| --- | --- |
| Back up to a bucket | A backup's stores, lock and snapshots need a file system. A mount gives one, and this would leave the other commands as they were |
| Mark each flag where it is made | Some 60 places, and the next flag is forgotten |
| Refuse a URL in every flag but a few | Titles' names and notes are free text |

`TestNoPathTakesAURL` and `TestAPlaceOnAnotherMachineIsToldFromAnOrdinaryName` in internal/cli have the commands and the forms.
