# ExoPlayer under OkHttp takes loopback for the link

Open. Found by an independent test of views on real processes, by a model.

## How it showed

It took 1 Mbps for 5,800, and stalled for 23 s.

## Cause

An unknown player's header is held back until the chunk is whole, and ExoPlayer times only the body.

## A fix to try

Send the header with the link for such a player too. That would turn its 503s into cut bodies. None has been tried.

## Test

`TestKnownIssueASlowChunkLooksInstantUnderOkHttp`.
