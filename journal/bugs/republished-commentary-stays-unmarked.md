# A commentary stays unmarked when its video is published again

Found by an independent test of the operator's tools.

## How it showed

c202f09c published a Matroska film with a commentary. After the upgrade, publishing the file again kept version 1, with no mark on that sound.

## Cause

A video file that the origin already has is not cut again, so its playlists stay as they were.

## What is left

It needs `--new-version`, as do an MP4's track names. Publishing the same file is how a title is mended, and must keep its version. A new `cut.Recipe` would break that for every title of c202f09c, so it was not tried.

## Test

`TestKnownIssueAVideoThatIsPublishedAgainKeepsAnEarlierReleasesLabels`.
