# A purge was acknowledged while a lease still opened the film

Found by an independent fault test.

## How it showed

A program withdrew a film with `Prefer: respond-async`, and then purged it. The purge got 200 with no wait. A tablet that was cut off then began the film by its lease, and played all of it.

## Cause

One switch on the type of a request chose the wait. The purge had been given a type of its own, which matched no case. The test of waits used a client that first reads the title, and so was told of the wait by that answer.

## Fix

A route is served only with a `kind`, in `kinds.go`, which says what it waits for. One without does not compile.

## Test

`TestOnlyAChangeThatALeaseContradictsWaits` in internal/keep/origin now sends the purge alone.

## Cost

None.
