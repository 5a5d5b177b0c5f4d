# A line of ASS lost the italics of its style

Found by an independent test of recent fixes, by a model. No release had it.

## How it showed

A line that was italic by its style, as a voice off often is, became plain text.

## Cause

The writer of WebVTT that replaced ffmpeg's read only the commands within a line.

## Fix

The script's styles are read. A line begins in its own, and `\r` or a command with no value goes back to it. Ending bold also ended the italics begun after it, and no longer does.

## Test

`TestACueHasTheLookOfItsStyle`.
