# ffmpeg 5 can't seek in fMP4

Found by an independent test of stock players. It is open.

## How it showed

Debian 12's mpv ended a film that `publish` had cut at a change of language, a seek beyond its cache, or `--start`. The same film as MPEG-TS played on.

## Cause

ffmpeg 5.1's HLS reader can't seek in fMP4. A plain web server shows it too.

## What was tried

mpv 0.41 with ffmpeg 8.1 passed all three, on the same programs and title. Versions 6 and 7 were not tried.

The tablet could only help by packing each chunk anew as MPEG-TS for such players, which was not built. Cutting videos as MPEG-TS again would change every cut title for the sake of one old library.

## Test

`TestKnownIssueFFmpegFiveCannotSeekInFragmentedMP4` in tablet.
