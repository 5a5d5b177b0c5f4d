# A closed terminal left the demo's folder behind

Found by an independent test of the operator's tools.

## How it showed

After SIGHUP, 150 MB stayed in the temporary folder.

## Cause

Only SIGINT and SIGTERM ended a command in order.

## Fix

SIGHUP does too, for every command, unless it was ignored at the start.

## Cost

None.

## Test

`TestADaemonThatEndsWithSuccessNamesTheSignal`.

With its output in a pipe, SIGPIPE still ended the demo first. It now ignores that. Only the finder's case shows this.
