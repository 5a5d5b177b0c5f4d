# Leads about backups, buckets and outside etcds

Followed up by a model.

| lead | outcome |
| --- | --- |
| The timetable and forecasts may not come back from a backup | They do: `TestForecastsAndLinesComeBackFromABackup` in internal/fleet |
| A bucket's answer stalls in mid-body | It fails after a minute of silence: `TestAnAnswerThatStallsInMidBodyFails` in internal/blob/s3 |
| Records of retired keys pile up | They do, by one for each step whose deletes got no clear answer. A node reads each once, so a thousand cost one more page in each listing. To delete one would give its keys back to a late delete |
| A purge fails a first backup; a read-only backup is refused; a damaged manifest is named by its hash | Fixed before: [the first](bugs/purge-fails-a-running-backup.md), [the second](bugs/restore-refuses-read-only-backup.md) and [the third](bugs/restore-names-only-some-losses.md) |
| An empty cluster overwrites a node's saved revocations | By reading, no: a node gives its saved list to the catalogue before it first writes the file |
| A lost manifest holds up purges | [Still open](bugs/lost-manifest-holds-up-purges.md) |
| The S3 conformance test passed only by the client's ten attempts | The test began too soon. For 15 s SeaweedFS's master says that it is warming up, once more than a few uploads are under way. Its filer then closes a shared connection, which fails the others. One probe had passed for readiness. The set-up now waits for the volumes that follow: 0 failed uploads, where there were 70 to 105. A larger volume and a smaller growth were wrong guesses |
