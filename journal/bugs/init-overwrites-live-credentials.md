# `init` overwrote a running cluster's credentials

Found by an independent test of keys and revocation, by a model.

## How it showed

`init-overwrites-live-credentials`: `origin.pem` and `rotation.pem` had been moved away, as the deployment page says. A second `roadside init` replaced the other three files, and locked the operator out.

## Cause

Init looked only for the two files that it wrote last, so that an interrupted run could be repeated.

## Fix

Init refuses if any of its five files is there. It makes them in a folder of their own, and then moves them into place, so an interrupted run is known by that folder and is finished with the same keys.

## Test

`TestInitOverwritesNothing` and `TestAnInterruptedInitIsFinished` in internal/trust.

## Cost

None.
