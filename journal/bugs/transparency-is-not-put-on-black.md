# Transparency was not put on black

Found by an independent test of publishing, by a model.

## How it showed

White titles on a clear ground, in ProRes 4444 or VP9, became a white picture.

## Cause

The scale filter doesn't blend 12-bit YUV, and ffmpeg's own VP8 and VP9 decoders drop the alpha.

## Fix

Such YUV is taken to 10 bits first, and a stream with `alpha_mode` is decoded by libvpx.

## Test

`TestWhatIsTransparentBecomesBlack`.

## Cost

Transparent WebM needs an ffmpeg with libvpx, as Debian's has.
