# A hole of zeros in a package was acknowledged

Found by an independent test of publishing, by a model.

## How it showed

One film was packed as MP4, as HLS in fMP4 and as DASH, and each got 64 kB of zeros within a key frame. The MP4 was refused. The other two were published, and 4 s of each played garbled.

## Cause

[The search for holes](hole-of-zeros-is-acknowledged.md) saw only video files. A package's samples were checked for their sizes alone.

## Fix

The rule has moved to package `container`, and both ways of publishing use it.

| in a package | is a hole |
| --- | --- |
| A picture in fMP4, clear or under common encryption | 500 zeros within a unit, as in a video file, or eight at the start of a frame |
| A picture in MPEG-TS | 500 zeros that lead to no start code. A hole in the segment itself always broke a packet's sync byte, but one that a packager had copied from its source passed |
| A frame of AAC, AC-3 or Opus in fMP4, or of AAC in ADTS | It begins with eight zeros. Opus may be all zeros |
| Other sound in MPEG-TS or packed | 4,096 zeros, which is more than a frame |
| A segment that is encrypted as a whole | 500 zeros before it is decrypted. After that they are no longer zeros, and this needs no key |

We did not use the 500 for sound: at a constant bit rate a silent frame is padded with zeros, and AC-3's have 2,560 bytes. We did not decode packages either. That needs ffmpeg and the keys, and decoders miss most holes.

An independent test zeroed one block of 4 kB in each of 325 packages. One of 25 with encrypted pictures passed: hence the rule for the start of a frame. So did 18 of 25 with ALAC and 10 of 25 with FLAC, both of noise, whose frames are larger than such a hole.

In lossless sound 500 zeros may be silence, or the unused low byte of 24 bits. So a frame that has them is checked by its own structure. FLAC has a checksum. ALAC has none, so its Rice codes are followed:
they must give just the frame's samples, and end where it does. Checking only the end missed one hole of the first 79, which ended five bytes before its frame did. A frame of ALAC that is stored raw has a hole if zeros lie between its noise.
That would refuse a whole package only if full noise, or an encoder told not to compress, has a silence of under one frame.

## Test

holes_test.go in internal/publish. It also has silence and a still picture at high constant rates, which must pass.

## What is left

A hole within one frame of lossy sound, or one that ends just where a unit ends, as in video files. One in the low byte of 24-bit ALAC, which nobody hears. Samples that are addressed from outside their segment, thumbnails, and interstitials that are plain files are not searched.
