# Failed attempts in a log became contacts

Found by an independent test of the imports and the clients, by a model.

## How it showed

A list of sessions had rows of 10 s with the status "Authentication failed". Each became a contact that delivered chunks, with no note.

## Cause

A row's word was looked at only if the row had no end. A column with only "success" and "rejected" was not read at all.

## Fix

Whether a row failed is now read from all columns of words, apart from its event. A failure that is the reason for a leaving still ends a real stay.

## Cost

None.

## Test

`TestAFailedAttemptIsNoContactWhateverItsTimes` in internal/scenario/importer, which failed before.
