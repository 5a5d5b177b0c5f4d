# A video lost its closed captions

Found by an independent test of publishing, by a model.

## How it showed

A broadcast with CEA-608 captions was published with none.

## Cause

They were kept only if ffprobe's `closed_captions` was set, which it never was. No test had captions.

## Fix

The survey sees them in the frames. They cross a tiny H.264 picture on the cut's own clock, their bytes are counted, and internal/media/caption makes subtitles of each channel.
If CEA-708 has more services with words than CEA-608 has channels, the file needs `--leave-out subtitles`.

| option | why not |
| --- | --- |
| Keep them in the frames | Deinterlacing and a steady rate repeat and drop frames, and so letters |
| ffmpeg's decoder | It takes one field at a time, has no choice of channel, and says nothing of CEA-708, so it can't tell what is lost |

## Test

The `captions` kinds of `TestEverySourceIsRefusedOrPlaysInStep`, and `TestCaptionsBecomeCues`. All captions in them are made up: no real broadcast was at hand.

## Cost

Colours and places are not kept.
