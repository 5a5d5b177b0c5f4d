# A leaving with a prefix and a failure as its reason was dropped

Found by an independent test of the importers.

## How it showed

Rows such as "IEEE 802.11: disassociated, reason 23: 802.1X authentication failed" were dropped as failed attempts, so stays of 20 s became 40.

## Cause

A failure counted as a reason only if the cell began with the leaving.

## Fix

Words that can only be a leaving count anywhere before the failure. Others, such as "stop" or "ended", must still come first, since they are part of names and other words.

## Cost

None.

## Test

`TestAFailedAttemptIsNoContactWhateverItsTimes`, with two more logs.

## What an independent test of the fix found

A status of "Connection closed: authentication failed" became a stay, and "unprotected deauth frame rejected" ended one. A status is judged as before again, and after a prefix only a leaving in the past tense counts.
