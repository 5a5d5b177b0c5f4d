# One stream's clock jumped alone, and sound and picture parted

Found by a model that tried other forms of the faults in [following each stream](../following-each-stream.md).

## How it showed

In MPEG-TS whose picture's clock alone went back by 2 s, the sound was then 2 s late. Where the sound's alone went on by 30 s, it was 30 s late.

## Cause

Any step back was taken for a splice, and ffmpeg then moves all streams. A gap in the sound was always a pause.

## Fix

A jump beside which the other stream runs on is no splice. One that goes back needs `--drop-late-frames`, and one that leaves its stream over 10 s ahead needs `--pauses`.

## Test

`TestABroadcastIsRefusedIfOneStreamsClockJumpsAlone`.

## Cost

ffmpeg had closed lone steps back of over 10 s rightly, by chance. Those are now refused too.
