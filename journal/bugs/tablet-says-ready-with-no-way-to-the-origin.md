# A tablet said that it was ready with no way to the origin

Found by an independent test of views and players on real processes, by a model.

## How it showed

With dead cellular, or at an access point that had no origin, two films got 503, and `/readyz` then gave 200.

## Cause

It asked only whether there was a link.

## Fix

Once a look-up has failed, `/readyz` repeats it, and gives its cause until one is answered.

## Cost

Each such probe is a look-up, and takes up to 2 s. A link that has died shows only after a film has been tried.

## Test

`TestATabletIsNotReadyWhileNoLookUpIsAnswered` in tablet, which failed before.
