# One backup hid that another had stopped

Known from [the design](../backup-age.md), and shown on real processes by an independent test.

## How it showed

With backups on and off site, the one off site stopped, and the metric stayed fresh. A one-off backup to a scratch folder did the same.

## Cause

The origin kept one time for all folders.

## Fix

It keeps one for each, from the moment that a run has begun there, so a folder whose runs all fail is named too. The old metric is now the oldest of them, so rules that are already installed fire. `roadside backups forget` gives a folder up.

| a folder is known by | why, or why not |
| --- | --- |
| Its path | The service gives two machines the same |
| An ID in it | A folder that was seeded by a copy would hide its original again, and disks that take turns at one mount point would each alert |
| **Its machine's name and its path** | Chosen. It errs only towards an alert, where either changes from run to run, and `--name` is for that |

## Cost

A one-off backup alerts until it is forgotten. The rows share the table of the old one, which no backup holds, so a restored origin knows a folder only from its next run. A node of release 6 reads only the old row, which new runs no longer write.

## Tests

`TestABackupThatGoesOnDoesNotHideOneThatHasStopped` in keep/origin, and the alert's in alerts_test.yml.
