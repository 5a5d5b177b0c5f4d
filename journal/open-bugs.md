# Open bugs whose cause is known

The README lists all open bugs. These were shown on real processes by independent tests, by a model, and most have no test in the project yet. No fix was tried unless it says so.

| bug | steps | cause |
| --- | --- | --- |
| Mending a video that another encoder cut makes a new version | Cut a video with an earlier release or another build of ffmpeg, damage a chunk on a lone node, and publish the video again | The lost bytes can't be made again. See bug-video-mend-makes-new-version.md |
