# DASH with two clocks was published out of step

Found by an independent test of publishing, by a model.

## How it showed

The sound's `presentationTimeOffset` was 1.5 s more than the picture's, and each beep came 1.5 s after its flash. Cues beside DASH with an offset were off in the same way.

## Cause

Differing offsets were a reason to hand the film to ffmpeg, which ignores them.

## Fix

`Manifest.Check` refuses them, for DASH that is kept and DASH that is cut alike. It also refuses by name what else no title would follow.

## Cost

Such DASH must be packaged again. That includes a WebVTT file beside streams that have an offset.

## Test

`TestDASHThatWouldPlayAsAnotherFilmIsRefused` in internal/publish, on CMAF and on WebM. All its 24 rows failed before the fix.
