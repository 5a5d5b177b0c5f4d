# GStreamer can't play a mixed ladder of single-file fMP4

Open. Found by an independent test of the clients on real processes, by a model.

## How it showed

`playbin` 1.22 showed no frame.

## Cause

It asks for the first chunk with the init section's range, since mixed chunks have none of their own.

## A fix to try

Give the init section a URL of its own. None has been tried.

## Test

`TestKnownIssueAMixedPlaylistKeepsItsInitSectionsRange`.
