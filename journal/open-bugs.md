# Open bugs whose cause is known

The README lists all open bugs. These were shown on real processes by independent tests, by a model, and most have no test in the project yet. No fix was tried unless it says so.

| bug | steps | cause |
| --- | --- | --- |
| A restore onto a used outside etcd | Restore without deleting `roadside/` | Replacing the keys by itself was left, since a trial restore would then destroy a live cluster |
| Mending a video that another encoder cut makes a new version | Cut a video with an earlier release or another build of ffmpeg, damage a chunk on a lone node, and publish the video again | The lost bytes can't be made again. See bug-video-mend-makes-new-version.md |

## Leads that nobody has followed

- An outside etcd's nodes that start once on empty folders drop the active placement.
