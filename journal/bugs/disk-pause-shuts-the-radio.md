# One send that stood still shut a fresh site

Found by an independent test of the fleet on real processes, by a model.

## How it showed

`disk-pause-shuts-the-radio`: the disk paused for 1 s in a site's first send. For 90 s the idle site then refused all 30 requests that had 3 s, as `radio-busy`.

## Cause

The pause was a sample of nothing, which teaches exactly a sixteenth of the configured rate. Only a site that was under a sixteenth measured afresh, and a refusal measures nothing.

## Fix

A sixteenth itself counts as poor.

## Set aside

Leaving the disk's time out of the samples. A disk that is always slow does limit what a site can promise, and a tablet that stops reading gives the same sample.

## Test

`TestOneSendThatStoodStillDoesNotShutAFreshSite` in internal/serve. Its first form passed without the fix: it stood still for 10 s, which gave further and lower samples.

## Cost

None that we know of.
