# Following each stream from the file to the title

## The problem

[Three rules](accounting-for-a-video.md) checked a video's container, its picture's clock and its list of streams. Nothing looked at the sound's times, the cues, or what came out.
An independent test of publishing got seven more kinds of wrong video acknowledged, each through another habit of ffmpeg's.

## The choice

One check, in internal/publish/cut/account.go, for every container. The picture and each sound are seen three times:

| what | read by |
| --- | --- |
| The packets, on the file's clock | ffprobe, which mends no time |
| The decoded frames | The survey |
| The converted stream | The times that reach the encoder, and ffprobe on each converted sound |

Each packet must have a frame near it, each frame of the picture a packet, and the converted stream must begin and end with the frames. Each playlist must then last as long as the film.
"Near" is 0.25 s at any length. Where a broadcast's jumps are closed, the packets are ffmpeg's, and clock.go checks the closing.

Three things were taken from ffmpeg, since a check alone would have refused ordinary files:

- **The clock.** Every input but a broadcast with jumps gets `-copyts`. Before, only MPEG-TS and MPEG-PS did.
- **Cues.** They are listed with their stored times, counted against the packets, and placed in Go. No subtitle muxer sees them.
- **Edit lists.** ffprobe and ffmpeg share one MP4 reader, so they agree on its mistakes. edits.go reads the lists, and holds each sample to them.

## Options

| option | outcome |
| --- | --- |
| A patch for each container | What had been done before. Not tried again |
| Compare the title's pixels and samples with the source's | Not built. Both would be read by the same ffmpeg, with the same wrong times |
| Judge sound by its packets' durations | Not enough: in MP4 a duration is the step to the next packet, so overlaps vanish. The survey decodes the sound |
| `ashowinfo` in the converting run | Not used. It logs a line in several pieces, which could hide a decoder's complaint. Each sound gets a `framecrc` file |
| A share of the length for drift | It would grow with the film. A sound may lose 0.25 s at once and 2 s in all, which two clocks 100 ppm apart reach in 5.5 hours |
| A new recipe | Every video would get a new version at its next publish. `--new-version` cuts the affected ones again |

## Numbers

`TestEverySourceIsRefusedOrPlaysInStep` makes 41 kinds of source with flashes, beeps and cues, and plays each title. The code before failed 19, counted before the fragmented MP4 got its cues. All pass, with seeds 1 to 5.

Of 71 ordinary files, none is newly refused, and 67 give the same bytes as before, so their titles can still be mended. Three differ: two trims that were wrong, and ASS with a comment. One was refused before, too.

30 s of 720p, three runs of each in turn on four cores of a busy machine: 92, 94 and 104 s of processor time before, and 99, 101 and 98 after. The file is read once more for holes, and once each for edit lists, subtitles and any sound in Opus or Vorbis. Our own trimming adds two.

## Wrong guesses

- That the MP4 reader's fault was about subtitles. It moves any sparse track, so trimmed slides were early too.
- That only AVI and HEVC hid [holes](bugs/hole-of-zeros-is-acknowledged.md). Eleven of 21 formats did.
- That keeping the streams' times relative to each other is enough. If [one stream's clock alone](bugs/one-streams-clock-jumps-alone.md) goes back, that is what parts them.
- That a cue always has a length. [In fragmented MP4 none has](bugs/fragmented-mp4-cues-are-never-shown.md).

## What is left

- **A file with no recorded length that is cut between frames.** The first two seconds of an MPEG-TS of three are, byte for byte, the file that ffmpeg writes for two:
  `TestKnownIssueABroadcastCutBetweenFramesPassesForAShorterOne` shows it. So no rule can refuse one and take the other. To ask `--capture` of all such files would refuse every whole broadcast,
  and the flag, once a habit, would also pass the cuts that do show.
- A caption that was loaded before a trim or the first key frame is not shown, as on a television.
