# ffmpeg exits 0 on a film that was purged in mid-read

Found by an independent test of the tablet, by a model. It is no bug of the tablet: ffmpeg does the same with local files and a plain server. It is a limit in the docs.

## How it showed

Of 300 s ffmpeg decoded 4, and exited 0. A revocation does the same.

## Cause

ffmpeg's reader of HLS leaves out each chunk that fails, and takes the end of the playlist for the end of the film. It doesn't read a finished playlist again.

## Failed attempts

A stand-in server failed all chunks from the fourth on, in ten ways: 403, 404, 410, 500, 503, a loop of redirects, a close before the header, a close or a reset after it, and a chunked body that is cut.
ffmpeg 5.1 exited 0 each time, decoding or copying, with and without `-xerror`.

That leaves an answer that never ends, which [was a bug](ffmpeg-hangs-for-good-after-revocation.md), and made-up bytes that break its decoder, which the first promise forbids.
A program that must know should compare the length with that in `GET /titles`.

## Test

None for the exit code. ffmpeg now [prints the cause](mpv-waits-without-a-cause.md): `TestFFmpegPrintsWhyAPurgedFilmEnds` in tablet.
