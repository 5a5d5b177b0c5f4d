# A crash just after a header cost ffmpeg that chunk

Found by an independent test of the tablet, by a model.

## How it showed

`crash-after-header-skips`: the tablet was killed as a header came out, and ffmpeg skipped 4 s.

## Cause

The port keeper was given the connection only after the header had been flushed.

## Fix

The keeper gets the connection when the request arrives, and the header before the client does. The next tablet sees from the socket whether none, some or all of that was written.

## Test

`TestAnAnswerOutlastsACrashOnEitherSideOfItsHeader` in internal/portkeep.

## Cost

One more message to the keeper for each of ffmpeg's requests. A message has the header after the request, and an earlier release's keeper and messages still work. A crash between reading a request and its handler's first line is not covered.
