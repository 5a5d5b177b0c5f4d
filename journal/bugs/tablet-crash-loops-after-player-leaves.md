# A player that left during a restart made every later start panic

Found by an independent test of the tablet with real players, by a model. ad3c5b3 has it too.

## How it showed
mpv was closed, or sought, in the 2 s that its tablet was away. The next 15 starts all ended with a nil pointer in `Accept`.

## Cause
The port's keeper held the socket of an unfinished answer, which the player then reset. Such a socket has no remote address, and the server asked for its text.
Each start handed the socket to its own keeper before it panicked, so the next got it too.

## Fix
A socket with no peer is closed where it is taken over. One that is reset later keeps the address that it had then, and fails as any connection does.

## Test
`TestAClientThatLeavesDuringARestartIsForgotten` in `internal/portkeep`. It fails without the fix.

## Cost
None.
