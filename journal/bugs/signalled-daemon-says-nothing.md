# An access point seemed to exit 0 by itself

Seen once in a fault test. Its log was not kept.

## Cause

I followed every way out of `roadside ap`. The server returns nil only once its context has ended, and a listener that fails gives an error.
Two things end that context: a new credential, after which the daemon runs again, and SIGINT or SIGTERM. Nothing else in an access point exits with 0.
So by reading it was signalled, on a machine that several tests shared. Who sent the signal is not known.

The product's part was that it said nothing, so an orderly stop could not be told from a bug.

## Fix

A program that ends with success after a signal logs `stopped`, with the signal's name.

## Test

`TestADaemonThatEndsWithSuccessNamesTheSignal` found an empty log before the fix.

## Cost

One line in the log.
