# Open bugs whose cause is known

The README lists all open bugs. These were shown on real processes by independent tests, by a model, and most have no test in the project yet. No fix was tried unless it says so.

| bug | steps | cause |
| --- | --- | --- |
| A rollback empties an added site | Add a site, release more titles than the catalogue had, and roll back to the first plan | `withLeftOut` in internal/plan drops every cut of a band that the earlier table lacks. `absentFromRollback` in internal/rollout does not list the site, so no plan follows |
| A restore onto a used outside etcd | Restore without deleting `roadside/` | Replacing the keys by itself was left, since a trial restore would then destroy a live cluster |
| Mending a video that another encoder cut makes a new version | Cut a video with an earlier release or another build of ffmpeg, damage a chunk on a lone node, and publish the video again | The lost bytes can't be made again. See bug-video-mend-makes-new-version.md |

## Leads that nobody has followed

- `store.Probe` at an access point may delete good copies after a read error that passes.
- An outside etcd's nodes that start once on empty folders drop the active placement.
- A rollback after a retirement may drop copies that were never replaced. Steady purges may keep resetting the detection of stuck sites.
