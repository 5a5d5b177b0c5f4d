# A video's subtitles lost text, or went without a word

Found by an independent test of publishing, by a model.

## How it showed

`video-subtitles-lose-text`: a browser showed "I " for "I <3 you". TTML subtitles in an MP4 were left out with no warning.

## Cause

ffmpeg writes a `<` into WebVTT as it is, where it opens a tag. ffprobe calls a TTML stream data.

## Fix

Every `<` that begins none of ffmpeg's three tags is escaped. TTML is named in the warning about streams that are left out.
The recipe's name stays, or every video would get a new version when it is next published. A title that has such a cue must be withdrawn, purged and published again.

## Test

`TestALessThanSignInACueStaysText` in internal/publish/cut.

## Cost

None.
