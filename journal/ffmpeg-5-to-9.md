# Cutting with ffmpeg 5.1 to 9

## The problem
[No video could be cut with ffmpeg 7 or later](bugs/no-video-is-cut-with-ffmpeg-7.md), which current systems have. The cutter read each frame's facts from the log of the `showinfo` filter, which writes a line in several parts.
From release 7 ffmpeg has a thread for each stage, and they tear each other's lines. So good files were refused at random.

## Where facts come from now

| fact | was | is |
| --- | --- | --- |
| A frame's size, shape of pixel, fields, colours and captions | `showinfo`'s log | ffprobe's JSON, in a second decoding beside ffmpeg's. They must count the same frames |
| Its time | the same | The `metadata` filter's own output, since only ffmpeg is on ffmpeg's clock. `framecrc` won't do: it hides a clock that goes back |
| Its checksum | the same | `framecrc` |
| Combing, loudness, likeness | three filters' logs | Their metadata, printed to standard output |
| Progress | the log's pipe, or the output | A pipe of its own. From 7 the reports go on while ffmpeg hangs, so only a change counts as life |
| Complaints | the log | The log, now with only warnings and errors, which are single messages |

A complaint is judged by how many frames came before it. A pipe of their own for the frames' marks would make that depend on which of our goroutines ran first. So they share the log's pipe, each in one write, and are taken out again.
The files that ffprobe opens for a list or a manifest are still read from its log. It has one thread, and no other way to say.

The cutter no longer asks for ffmpeg's version. With 5.1 the bytes are those of aa21c153, so its titles can still be mended: six inputs, among them interlaced, turned and HDR, were published by both, and the second sent 0 bytes.
The second decoding is the cost. It runs beside the first, and was not timed on a long film.

## What each release did otherwise

| release | fault | fix |
| --- | --- | --- |
| 6 on | Later frames get the first one's shape of pixel | The scale filter is given ffprobe's shapes, by time |
| 7 on | The pipe to the encoder drops the colours' tags, and ffmpeg converts again | `setparams` after the pipe |
| 7.1 only | Where the colours change, one branch is converted twice. 9.0 hid this, so test a release between the two ends too | `setparams` after each branch |
| 7.1 on | It crops as the container says, and ffprobe doesn't | It is told not to, wherever ffprobe reports a crop |
| 7 on | The reader runs further ahead, so a cut-off last packet is reported sooner | The end of a capture may be ragged for 40 frames, not 24. For the same reason, damage a few frames later than before passes for a broadcast's ragged start |
| 7 on | Two joined GIFs are read as one | We follow the GIF to its trailer |
| 9 | A DASH segment without frames is passed over | It is refused by name, with any release |
| 9 | A short DASH stream's last segment is read twice | `-fpsprobesize 0` |
| 9 | ffprobe gives an MP4's track name as a tag, which named a joined sound "Left" | The tag is dropped where it repeats the name |
| 9 | With threads, ffprobe loses the frames before a broken last one | It runs again with one, if it has counted fewer |
| conda-forge's | No `zscale` | HDR and wide gamuts are refused with that cause. Debian 13's 7.1 has it, and converts them rightly |

One form stays as it was, with every release: untagged H.264 that follows a full-range part is taken for full range too. The decoder keeps the last range that it was told, as it does in a player.

## Tests
The tests' own ffmpeg makes and measures their films, and `ROADSIDE_TEST_FFMPEG` gives the product another. So every release gets the same films, and a build that lacks an encoder can still be tested.
`make test` runs them with Debian 12's 5.1 and conda-forge's newest, which adds about 830 s of CPU. By hand they also ran with conda-forge's 6.1, 7.1 and 8.1, and with Debian 13's 7.1.
