# One read error published half a film

Found by an independent test of the clients, by a model.

## How it showed

`read-error-publishes-half-a-film`: a network share was mounted again while `publish` cut a video on it. The title was acknowledged cut short, or with its picture and sound stopped from there on. Publishing again changed nothing, since the origin knew the video's hash.

## Cause

ffmpeg logs a read error, takes it for the file's end, and exits with 0. Nothing listened for that in the survey. In the conversion it passed as a capture's ragged end, and the last frame was repeated up to the survey's length.

## Fix

Any error in reading a video fails its cut. The one place that runs ffmpeg fails a job that gives up on its input, unless the cause is in the bytes.

ffprobe logs no such error, and would have left out a sound that begins late. So two readings must also agree: the description, the container's crop, a broadcast's streams and a list's parts are each read twice, and the conversion must decode as many frames as the survey.

Copying the video into the work folder first was considered. It would need room for a master of hundreds of gigabytes, and only move the reads to another disk.

## Test

`TestAReadErrorFailsTheCut` in internal/publish.

## Cost

One more run of ffprobe for each video. MPEG-TS, DASH and lists of reels are read once more, without decoding.
A title that was published short before can't be told from a whole one without cutting it again, so it stays until it is purged.
