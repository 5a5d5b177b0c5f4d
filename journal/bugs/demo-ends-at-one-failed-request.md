# The demo's page gave up, and its picture stayed small

Found by an independent test of the pages in Chromium.

## How it showed

After 0.6 s offline it said that the demo had ended, while the clip played. After the cut, which ends at 70 s, the smallest picture lasted until 106 to 126 s.

## Cause

One failed request ended its loop. In the cut the tablet builds a cushion of small chunks, and hls.js took all 41 s of it, so none could be replaced.

## Fix

The page goes on trying. Its player buffers 8 s. In one run of each, the full picture was back at 122 s with no limit, at 94 s with 20 s, and at 86 s with 12 s. None stalled.

## Cost

The passenger's page keeps the long buffer, which outlasts a tablet's restart.

## Test

`TestThePictureStepsDownInThePowerCutAndUpAfterIt` and `TestPlayers`
