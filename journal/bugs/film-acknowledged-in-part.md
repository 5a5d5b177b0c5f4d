# More ways for part of a film to be acknowledged

Seen once each by an independent test of publishing, by a model, and then reproduced. A test of the clients found the same with several periods of DASH, as `dash-with-periods-loses-all-but-one`.

## How it showed, and why

| file | result | cause |
| --- | --- | --- |
| DASH with two sizes of picture, and an empty segment of sound | Half the film | ffmpeg stops there without a word, and the length was compared only where there were no other streams |
| Half an OGV | Half the film | Ogg records no length |
| An uncompressed MOV whose second half is zeros | Green or black from there | Any bytes are a raw frame |
| MPEG-TS whose PIDs change | The second part had no picture | ffmpeg takes it for another stream |
| DASH in byte ranges | `publish` hung | ffprobe 5.1 spins on it, and nothing limited a job |
| A title named `/` | Listed, and can't be opened | The router takes that segment of a path for a trailing slash |

## Fix

Each is refused, with its cause. Every stream of a DASH package must reach its length, and one with ranges or several periods is refused before ffmpeg sees it. Each Ogg stream must have its last page. A frame of zeros is damage, unless that is black and could be a fade.
A broadcast's packets are listed, and it is refused if a stream that is left out lies wholly before or after the one that is kept.

Every ffmpeg and ffprobe now writes as it gets on, and is killed after 2 minutes without a line.

Only `publish` refuses the name, since the catalogue must go on reading a title that has it.

## Tried and left

`-merge_pmt_versions` follows a changed PID, but gives the old PID's last packet at the end of the file. That made 24 s of a 16 s film.
Checking DASH streams against their own timelines was dropped: ffmpeg ends all streams with the shortest, so it would have refused a sound that is a second short.

## Test

`TestADASHPackageWithPartOfAStreamIsRefused`, `TestADASHPackageInRangesIsRefusedAtOnce`, `TestHalfOfAnOggOrUncompressedVideoIsRefused`, `TestABroadcastThatChangesItsPIDsIsRefused` and `TestNoTitleIsNamedWithALoneSlash` in internal/publish.
`TestAJobThatHangsIsEnded` and `TestAJobMayTakeAsLongAsItSpeaks` in internal/publish/cut.

## Cost

An MPEG-TS file is read once more, without decoding. An Ogg capture must be remuxed, as must a raw RGB film that ends in a tenth of black.
