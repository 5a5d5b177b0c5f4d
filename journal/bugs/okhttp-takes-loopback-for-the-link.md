# ExoPlayer under OkHttp took loopback for the link

Found by an independent test of views on real processes, by a model.

## How it showed

A stand-in with ExoPlayer's rules took 1 Mbps for 5,800, and stalled for 23 s.

## Cause

An unknown player's header is held back until the chunk is whole, and ExoPlayer times only the body.

## Options

| option | verdict |
| --- | --- |
| Hold the header, and then send at the link's pace | Each change of rung would take twice as long |
| Send every player's header when the link begins | Once a header has gone there can be no 503, so scripts would lose the cause |
| **Send it to whatever asks as ExoPlayer does** | Chosen. The stand-in now stalls within 3 s of what it does directly |

The tablet knows ExoPlayer by the names of OkHttp and Cronet too. Under an app's own name it still sends `Accept-Encoding: identity`, which decides only when the header goes.

## Cost

wget and urllib send that header too. If cellular fails in mid-chunk of a title with several variants, they see a cut body, and get the 503 at their next request.

## Test

`TestExoPlayerHasItsHeaderWhileTheLinkBringsTheChunk` in tablet, whose three new forms failed before. It replaces the known issue's test, whose origin waited 2 s and then sent all at once:
that is a fast link with a long round trip, for ExoPlayer by itself too.
