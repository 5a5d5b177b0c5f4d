# A placement was activated that required a dead site

Found by an independent test of rollouts and repair on real processes, by a model.

## How it showed

A site filled its share, and then lost power while another still filled. The status had it as down. The placement was activated all the same, and the old holders deleted some chunks' last copies.

## Cause

`ready` went by a site's last report, whatever its health. Only superseding also asked whether it was down.

## Fix

`ready` itself is false for a site that is down, so the step is superseded, which keeps last copies.

## Cost

One more round of answers if a site dies after it is ready. A site that is silent, and not yet known to be down, still counts.

## Test

`TestASiteThatDiesOnceItIsReadyIsNotCountedOn` in internal/rollout, which failed before.
