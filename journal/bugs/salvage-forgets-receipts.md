# A salvage kept commands and forgot their receipts

Found by an independent fault test.

## How it showed

Four requests were repeated with their keys after a salvage. Each ran again, and three undid later commands.

## Cause

A snapshot left out every key with a lease. A restore had the same gap.

## Fix

Snapshots have the receipts, which get a new lease at the first tick. A backup's have their salts hashed, since a token follows from a salt and the request's key. So a repeated request for tokens gets other, void ones after a restore.

## Cost

A backup grows by a week's receipts, and those may last a week more.

## Test

`TestAReceiptOutlastsASalvageAndARestore` in internal/keep/origin.
