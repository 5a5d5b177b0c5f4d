# A trimmed or edited MP4 came out of step

Found by an independent test of publishing, by a model. Lists of several edits were suspected from the code.

## How it showed

After a trim by edit lists, all cues were 4 s early. The seeded test then showed trimmed slides, and lists with a gap, a repeat or another order, coming out wrong too.

## Cause

ffmpeg's reader gives the first sample that begins within an edit the edit's own start, and hides the one before. Nothing else read the lists.

## Fix

edits.go reads them. Cues are placed by them in Go. For picture and sound, each sample is known by its place in the file, and must come within 0.1 s of when the list says.
If ffmpeg's usual reading fails that, it reads with `-advanced_editlist 0`, which only shifts each track, and the cut trims. If that fails too, the file is refused.
Reading every MP4 the second way would have changed the bytes of titles that were right.

## Test

The `trimmed`, `middle-cut-out`, `out-of-order`, `played-twice` and `gap` kinds of `TestEverySourceIsRefusedOrPlaysInStep`.

## Cost

An MP4 with edit lists is read once more. One that ffmpeg can't follow must be exported again, and so must a reel that needs our own trimming.
