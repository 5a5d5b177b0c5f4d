# A video that followed a bare stream was dropped

Found by the model that wrote [the rules](../accounting-for-a-video.md), which listed it as left.

## How it showed

H.264 with another video appended was published as the H.264 alone.

## Cause

A bare stream has no sizes, so ffmpeg takes what follows for part of the last frame.

## Fix

Such a stream can't hold three zeros that lead to no start code, nor another format's start code, and the containers that we tried begin with one of those. The stream ends there, and the rest needs `--ignore-trailing-bytes`.

## Test

`TestAVideoThatFollowsABareStreamIsRefused`.

## Cost

A bare stream is read once more.

## What is left

Raw video with no zeros holds nothing that a frame could not, and ffmpeg doesn't say how much of a frame it used: `TestKnownIssueRawVideoAfterABareStreamPassesForItsLastFrame`.
