# "Association unsuccessful" was imported as a joining

Found by an independent test of the importers.

## How it showed

Rows that said "Association unsuccessful" or "Connection interrupted" each began a stay, with no note.

## Cause

Any text with a stem such as "assoc" was a joining, unless it had one of a list of bad words. No such list is ever whole.

## Fix

The list is now of the harmless words. A row that would begin a stay must say that the client has joined, or have only such words besides names and addresses. So must its status. Otherwise the log is refused, and the line and the word are named. The two words that were found are now known.

## Cost

A log with an unusual but harmless word, such as "Connecting", is refused until that is rewritten or given with `--place`.

## What is left

Numbers are not judged, so a status of 17 passes. Nor are the words after "connected", which are mostly names, but for a few such as "false".

## Test

`TestAJoiningWithAWordThatIsNotKnownIsRefused`, `TestAnUnsuccessfulOrInterruptedConnectionIsNoJoining`
