# ffmpeg left out every chunk whose answer failed

Found by an independent test of the tablet, by a model.

## How it showed

`capped-tablet-makes-ffmpeg-skip`: at the cap, 30 s out of range made ffmpeg drop 44 s of a film of 60, and exit 0.
`full-disk-makes-ffmpeg-skip`: on a full disk it ran through the rest of the film.

## Cause

ffmpeg takes any failure for a chunk to leave out. Its answer was cut after 2 s at the cap, at once on a full disk, and after 2 minutes in any gap.

## Fix

Such a player waits for as long as its chunk may yet come. If the origin refuses the chunk for good, or it can't be fitted to its ladder, the view gives ffmpeg nothing later, so the film ends there.
A view whose player is waiting is not the one that a 65th view ends.

## Considered, and left

A 503 in place of the cut: ffmpeg skips that too.

## Test

`TestFFmpegWaitsForAChunkThatMayYetCome` and `TestFFmpegIsGivenNothingPastAChunkThatCantCome`, in tablet. `TestEveryWaitEndsWithItsCause` required the cut after 2 minutes, and for a while did not ask as ffmpeg.

## Cost

mpv and ffmpeg waited without limit, [until that was mended](ffmpeg-hangs-for-good-after-revocation.md), with the cause only in the log. A film that ends early at a purge or a revocation may still leave ffmpeg with the status 0.
