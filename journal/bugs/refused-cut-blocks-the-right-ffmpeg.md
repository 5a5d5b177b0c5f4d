# A refused cut blocked the right ffmpeg

Found by an independent test of the operator's tools.

## How it showed

A mend with another build of ffmpeg was refused, rightly. The first build was then refused too.

## Cause

The wrong cut stayed in `--work`, and the next run trusted it.

## Fix

A cut that can't mend its title is removed. One that an earlier release or an interrupted run has left is refused once more, and then gone.

## Cost

Each refused mend cuts again.

## Test

`TestAKeptCutOfAnotherEncoderStandsInNobodysWay`.
