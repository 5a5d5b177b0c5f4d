# `--trust-disk` held at every start

Found by a reading of the code, and reproduced by an independent test of the origin, both by models.

## How it showed

`trust-disk-left-in-the-unit`: the flag was rightly used once, and stayed in two units. After a later rollback and a power cut those two nodes started
without the third, and an acknowledged title was unknown for good.

## Cause

Nothing recorded that the flag had been used.

## Fix

Before the flag takes effect, `member.json` notes it. It is then ignored, with a word in the log and at `/readyz`, until the node has been started without it.
The rule for starting is unchanged.

A disk that is put back to before the flag's first use forgets the note. The nodes that served with it have then heard a higher mark, and call it rolled back.

## Test

`TestTrustDiskHoldsForOneStart` in internal/origin.

## Cost

To give the flag at two starts in a row takes a start without it between them. `member.json` has the new field `trust_spent`, which older releases ignore.

## Giving it again

That cost fell on the operator in an outage: a start that only waited spent the flag, and renewing it took two starts of each node.

The flag is now spent in the write that records the node's first majority. Until then nothing has been served on its word, and a restart is no different from a process that goes on waiting.
`--trust-disk=DATE` gives it anew in one start. `member.json` keeps every date since the last start without the flag, and not just the last: otherwise a date on the command line would revive the bare flag or the older date in the unit.
A value with no digit is refused, so that `--trust-disk=no` isn't taken for a yes.

`TestTrustDiskIsSpentOnlyByServiceAndRenewedByANewWord` shows both.
