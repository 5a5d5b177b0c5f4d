# A last resort for every title

## The problem
In simulation [one more rung of 1/32](last-resort-in-scenarios.md) takes nearly all the stall out of a jam. No real title had one. It has to exist for video files, for other people's packages, and for
8,000 titles that are already published, whose sources nobody may have. Players must not sit on it, and the last release's programs must survive it.

## Where it is made

| option | outcome |
| --- | --- |
| A fifth rung in the cutter, and a fourth in `--add-rungs` | Not built. Published titles would need a third way, and a new recipe makes a new version of every video |
| The origin makes it | Not built. Origin nodes have no ffmpeg, and would decode strangers' bytes beside the keys |
| One step after all others, from a manifest and its chunks | Chosen. It reads the ladder's smallest rung, so the command downloads about 1/15 of a title that was cut |

Each segment is encoded by itself, and its frames take the places of the original's, as `--add-rungs` did. So the chunks align whoever cut them. Both now share that code, which has gained HEVC and runs eight segments at once.
Every new chunk is held to [the rules of mixing](mixing.md) before it is kept. x265 drops HDR metadata, which those rules noticed at once, so the original's is copied in.

A minute of 360 lines takes 9.6 s of CPU, in one run on a busy machine. x264's `medium` gained 0.5 dB over `veryfast` on a cartoon at 100 kbps, for twice the time. It also overshot by 12%, which is now allowed for.
The size of 426 by 240 is the usual one for that rate, and was not measured: our only real clip is smaller.

## The mark

| option | outcome |
| --- | --- |
| List it in the top playlist | Not built. A package would no longer come out byte for byte, and any player that chooses for itself would sit on it |
| A flag in the findings | Not built. Older tablets would mix it as an ordinary rung, which costs the usual evening a tenth |
| A field on a track that nothing else names | Chosen. To an older program it is a track with no share of views, as a package's spare bytes are |

An origin node of aa21c153 drops the field as it commits. The track is then dead weight, the status says that the title has none, and the command mends that with 0 bytes sent.

## The sound
A cut's smallest rung has up to 160 kbps of sound, which alone would spend the budget. A player can't change codec, sample rate or channels within a variant, so HE-AAC, mono and 24 kHz are all out.
AAC's frames have 1,024 samples, and ffmpeg's encoder is late by just one frame. So a segment's frames are decoded with 12 on either side, encoded again, and put back one for one. The two rungs then overlap at a switch as one stream does.

The first try took ffmpeg's default coder. The test that compares waveforms found only 7 dB between a pure tone and its noise. Signal to noise in dB at 40 kbps, with ffmpeg 5.1 (9.0 is much the same):

| options, added up | speech over noise | its band of 3 to 7 kHz | a tone | a cartoon's music |
| --- | --- | --- | --- | --- |
| none | 17.7 | 1.3 | 5.2 | 10.1 |
| a cutoff of 10 kHz | 11.8 | -0.3 | 3.4 | 5.8 |
| both channels the same | 12.3 | -0.5 | 11.4 | 7.1 |
| no noise substitution, no intensity stereo | 13.8 | 3.1 | 9.9 | 6.9 |
| the `fast` coder | 22.1 | 7.4 | 33.9 | 9.9 |
| a cutoff of 8 kHz (chosen) | 23.0 | 8.4 | 38.3 | 11.4 |

The speech was synthetic, and nobody listened. This measure is unfair to noise substitution, but the coder's gain of 8 dB is without it.

A separate sound gets a last resort of its own, as the last rung of a ladder of sound, and the picture leaves it 46 kbps. In MPEG-TS small PES packets are joined and padding is dropped, or those alone could take the budget.
Whole films came out at 190 to 196 kbps. Sound in AC-3, MP3, Opus or FLAC stays as it is.

## Adding it later
Amending the same version would keep the tracks' IDs. But purges, passes and every tablet's cache take a version to have one set of tracks. A new version needs nothing new: [its tracks inherit the copies](republish.md), also under a hold.
With 12 sites, 113,664 bytes were fetched where 3,506,172 were placed, which is the 1/32. A real site of aa21c153 fetched the 469 kB of the last resort and nothing else, and a view that an old tablet had begun went on.
What it costs is a republish's: until the next placement, new views of that title have no placed copies.

Publishing the same film again takes over the last resorts that it has, or its having none. Otherwise an upgrade would turn a night's no-op into 1,500 new versions. The cause of having none is no part of a manifest's content, for the same reason.

## Players
`TestPlayersGoIntoTheLastResortAndBackWithNoGap` serves a fixed zigzag with the tablet's mixing code. With a cartoon as its `-footage`, all 11 rides had 0.0 s of stall and skipped nothing.
Chromium has no HEVC without a graphics card, so only mpv has played that.

We first drove a real tablet by its link, from 4 Mbps to 0.28 and then 12. That tested its policy: with the rules of that day it went in with no gap in most rides, and never came out. It handed over 16 s of last resort in 0.4 s, since such small transfers hardly moved its estimate.
Once the tablet took it only in place of a stall, all 11 rides went in and came back, in one run. Seven stalled 0.1 s or less. Two with a rung of 1.45 Mbps stalled 3 s, and two with a separate sound 0.5 and 1.9 s.
The fall comes 4 s into the view, with hardly a cushion. We did not trace those stalls.

## Cost to the tests
Most tests' films are below 285 kbps, and so need none. The tests of `internal/publish` took 866 s of CPU before and 744 s after, one run each on a busy machine, so the cost is lost in the noise.

## An independent check

A tester published 31 forms of package with ffmpeg 9.0.2, and nine of them again with 7.1. Three got none, and said so. Each last resort was decoded beside its original: frames, timestamps, shape, colours, each channel of sound, and captions.
They included 5.1, 7.1, AC-3, packed audio, 50 and 60 fps, fields, a clock that wraps, breaks with a change of format, and rotating keys. HE-AAC was plain AAC with an empty SBR element in each frame, for want of an encoder.
None that was acknowledged was garbled. Six video files with flashes and beeps were cut with 9.0.2, and all 30 rungs were in step within 0.02 s. Publishing again made no version, after an upgrade from aa21c153 too, and a command that was killed could be run again.

- **7.1 sound had no last resort with a new ffmpeg**, whose encoder gives it a layout that ADTS can't name. `last-resort --all` would have failed on it for ever. Such sound now stays as it is. Mapping the channels was not chosen, since releases disagree on what the layout means.
- **A purge in mid-encoding failed the command** with "no object", though the title had been replaced. It now begins again.
- **HEVC with closed captions gets none**, and says so. ffmpeg 5.1 can't pass them to x265, and 9.0 does so only when told. That was not tried.
- **A publisher of aa21c153 takes the last resort away** when it publishes the title again, and of a video it leaves the track behind, unmarked. The status names the title, and the command mends it.
- What the command did to takedowns after a restore is in [another entry](withheld-check.md#a-second-check).

## A paused publisher
Its folder was named after the film, and locked. So a publisher that was paused held up every other on its machine for good, though its claim ran out after 15 s, and also for a package that needs no cutting.
Unlike a cut, a last resort is never taken over, so each publisher now takes the first free folder of a series.
