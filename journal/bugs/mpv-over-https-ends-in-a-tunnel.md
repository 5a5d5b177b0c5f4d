# Over HTTPS, mpv's film ended in a tunnel

**Found by** an independent tester of players.

**How it showed.** mpv played a title of byte ranges from a box's HTTPS port. After 60 s of a tunnel it gave its chunk up, and exited 0. At the plain port it waited.

**Cause.** A chunk that can take no filler is kept alive by zeros in HTTP's framing, which were written only to a plain socket.

**Fix.** Under TLS they are written to its connection. An answer that is cut after such zeros ends in a reset there too, without TLS's own farewell, which could pass for the body's end.

**Test.** `TestFFmpegIsKeptWaitingUnderTLSTooAndACutIsAReset`.

**Cost.** None. HTTP/2 has no such framing, and ffmpeg doesn't speak it.
