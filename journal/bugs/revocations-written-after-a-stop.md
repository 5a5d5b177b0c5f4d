# An access point wrote its revocations after it had released its folder

Found by the access point's own tests, on a busy machine.

## How it showed
A test could not remove its folder, since `revocations` had appeared in it after the daemon had stopped.

## Cause
A write that takes over a second goes on by itself, and the stop did not wait for it.

## Fix
The stop waits for it, for up to 10 s.

## Test
`TestSettleOutlastsAWriteThatHearHasGivenUpOn` in `internal/revocation`.

## Cost
A stop on a disk that hangs takes 10 s longer, and then fails with that cause.
