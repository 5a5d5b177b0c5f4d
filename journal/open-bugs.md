# Open bugs whose cause is known

The README lists all open bugs. These were shown on real processes by independent tests, by a model, and most have no test in the project yet. No fix was tried unless it says so.

| bug | steps | cause |
| --- | --- | --- |
| A rollback empties an added site | Add a site, release more titles than the catalogue had, and roll back to the first plan | `withLeftOut` in internal/plan drops every cut of a band that the earlier table lacks. `absentFromRollback` in internal/rollout does not list the site, so no plan follows |
| A long plan is run three times in mid-upgrade | Give a new `replan` to an earlier leader that needs over 30 s | The client takes 30 s of silence for a dead node. An earlier leader sends no progress, and ignores `Idempotency-Key` |
| The audit log is empty on an earlier node | Upgrade one node of a cluster with over 15,000 entries | The first upgraded node archives at once. An earlier node's index keeps the deleted keys, so its first page is empty |
| A list that is printed again spoils a pending enrolment | Lose an enrolment's answer, and run `aps add --list` | `addTokens` overwrites the record that has the used token and its certificate |
| Titles are listed without the operator's forecasts | Set a forecast while one node is paused, and then pause another | After 1 s without the blob, internal/fleet/forecasts.go takes "not read" for "none are set", for 5 s |
| A repeated `revoke` says that the name is unknown | Lose its first answer | The receipt of its last step keeps no answer |
| A restore onto a used outside etcd | Restore without deleting `roadside/` | Replacing the keys by itself was left, since a trial restore would then destroy a live cluster |
| Mending a video that another encoder cut makes a new version | Cut a video with an earlier release or another build of ffmpeg, damage a chunk on a lone node, and publish the video again | The lost bytes can't be made again. See bug-video-mend-makes-new-version.md |

## Leads that nobody has followed

- `store.Probe` at an access point may delete good copies after a read error that passes.
- An outside etcd's nodes that start once on empty folders drop the active placement.
- Progress answers may keep a client waiting for ever on a hung leader. A long list of sites that resumes after a change of leader is not checked for later changes.
- A rollback after a retirement may drop copies that were never replaced. Steady purges may keep resetting the detection of stuck sites.
