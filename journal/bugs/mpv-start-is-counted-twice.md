# mpv's probe of another variant counted as a rewind

Found by an independent fault test on the real programs, by a model.

## How it showed

mpv played `published.m3u8` of a film of 24 s once, and 28 s were counted.

## Cause

mpv opens the start of every variant. The tablet answered the unused one's request after later chunks of the other, and judged a step back by the order of its answers.

## Fix

A chunk is a step back only if it was behind when its request came. One that was overtaken since counts for what no other chunk has covered, and leaves the player's place alone.

The first form still counted 28 s in one view of eight. A request had come while the same stretch was being saved, which was then neither in its passage nor among the chunks since.

## Cost

16 bytes of memory for each chunk of a view.

## Test

`TestAnAnswerThatOthersHaveOvertakenIsNoRewind` and `TestARequestThatComesWhileItsChunkIsBeingCountedAddsNothing` in tablet.
