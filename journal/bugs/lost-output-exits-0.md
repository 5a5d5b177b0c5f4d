# A command whose output was lost exited 0

Found by an independent test of the operator's tools.

## How it showed

`roadside credentials token >/dev/full` exited 0, so a script went on with an empty token.

## Cause

Each command had to check its own writes, and most printed without doing so.

## Fix

`program.Main` gives all three programs an output that remembers its first failure, and adds that to the command's result. The command is not interrupted: a daemon must not stop for its first line, nor a publication half way.

## Cost

A daemon that could not print its address exits 1 when it is stopped.

## Test

`TestACommandWhoseOutputIsLostFails`
