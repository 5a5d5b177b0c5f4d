# Leads in the origin's nodes

Followed by a model. Those that were bugs have files of their own, but for the first.

| lead | outcome |
| --- | --- |
| Recovered panics at `/raft` as nodes rejoin | Reproduced: etcd refuses a message for a node's former ID, and panics to hang up, with no lock held. It is no longer logged as a bug. `TestAMessageThatEtcdRefusesIsNotTakenForABug` |
| A nil panic in etcd's `/version` at a stop | Already mended: `withDatabase` keeps the database open. `TestPeersThatAskWhileEtcdStopsAreRefused` |
| A damaged page under `readmit`, `/version` or a backup's snapshot | By reading: each goes through `guard`, and a hash comes after the check of every page |
| Fixed limits in `Follow`, `compareOnce`, `askForAudit`, `putOn` and `Fetch` | By reading: the first doubles its wait, the second goes by the node's own time, the third has a minute, and the last two end only on silence |
| A check that hangs leaves `Confirmed` true | By reading: a verdict ends after 40 s |
| A node with a read-only `titles/` is ready | No bug. It still votes and answers, and its failed writes count toward no majority. It is not `HEALED` once it lacks an object. Were it unready, access points would leave a node that can serve them |
| The status names only the leader's missing objects | No bug. What is lost everywhere is missing at the leader too. Another node's lack shows in `roadside nodes`, and has an alert |
| A node that was cut off took up to 4.8 s to serve, on a busy machine | Not measured again. It costs only time, and [an idle machine](independent-check.md#the-fifth-check) once showed as much |
| `TestAPurgeOutlastsARollback` publishes beside a sweep | Only a sweep that failed to record its end, and ran again, could have taken the upload. The test now waits for each node's note |
| A cut-off node retires live chunks of a bucket, with the embedded etcd | Already mended: `TestANodeThatIsCutOffInMidPurgeHoldsUpNobodyAndHarmsNothing` runs on that etcd |
| A commit that is paused while nodes are replaced; another node's `etcd/` in a folder; digests after a compaction | Each was real, and is mended: [the first](bugs/commit-rests-on-replaced-disks.md), [the second](bugs/another-nodes-metadata.md) and [the third](bugs/compaction-taken-for-damage.md) |
