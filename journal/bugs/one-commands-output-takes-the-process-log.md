# One command's output took the whole process's log

Found by CI.

## How it showed

`TestAMonitorReadsNoEmbargoedTitlesName` failed once, since the origin did not know the token that `credentials token` had just printed. That looked like a lost write.

It and its sibling passed 180 runs by themselves. The whole package, eight at once on 20 cores, failed 1 of 32 runs in another test, which showed the cause: its command's output began with a warning from a different test's publish.

## Cause

Each command pointed the default logger, which is the whole process's, at its own error writer. A program runs one command, so no user met this. The tests run many at once, each with one buffer for both outputs, so any warning went to the command that had started last. A token with a log line before it is unknown.

CI's output does not have the token, so for that run the cause is inferred. The fleet's tests had the same fault in another form: their logger outlived the test to whose output it wrote.

## Fix

The default logger writes to the process's standard error, and no command's writer is kept beyond that command. Two buffers in the tests would have saved the token, but not the tests that read both outputs.

## Cost

None. In a program the two writers are the same.

## Test

`TestTheProcessLogStaysOutOfACommandsOwnOutput`, which failed before. `TestADaemonThatEndsWithSuccessNamesTheSignal` now reads standard error, with the same assertion.
