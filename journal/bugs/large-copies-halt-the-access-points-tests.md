# Two tests' large copies halted the access point's other tests

Found by the project's own tests under the race detector.

## How it showed

Now and then a test in internal/ap got "the access point is silent". `TestAFastNeighbourKeepsSendingAtTheRateThatWasAskedFor` lost its stream at piece 17.

## Cause

The race detector checks a copy in one call, which the collector can't interrupt, so every test in the process waits. Pauses of up to 1.3 s were seen, and a tablet waits 0.85 s. At piece 17 the test's own buffer doubled from 16 MB.

## Fix

That test checks each piece as it comes. It and `TestOneViewersRelaysSpareTheDiskAndASecondViewersAreKept` no longer run beside others. Their sizes, rates and limits are as before.

Collecting a tenth as often did not help.

## Test

The package's own, with `-race`. A machine that is overloaded still fails them.

## Cost

The package takes about ten seconds longer.
