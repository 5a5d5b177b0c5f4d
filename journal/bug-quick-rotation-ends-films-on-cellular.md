# A quick rotation ends films on cellular

Found by an independent fault test. It is open, and c202f09c has it too.

## How it showed

Twelve tablets played to ffmpeg over cellular, while the three steps were taken one after another. Up to 10 films ended with "watching needs a tablet's credential", though their tablets had been renewed.

## Cause

It is known only in part. A tablet whose certificate is retired connects as a stranger. If another call finishes the renewal first, the client does not try again after the 401, and the tablet takes that for a lasting refusal.

## Tried

| change | films that ended, of 12 in each run |
| --- | --- |
| None | 0, 0, 1 |
| After a rotation, a 401 closes the idle connections, and is tried again up to three times | 1, 0 |
| The same, and the TLS session is forgotten, in case a stranger's ticket came after the renewal | 0, 0, 0, 3 |

Neither was kept, since films still ended. Not tried: a tablet that has a credential could wait out a 401 for a chunk, as it does a 503.

## Test

`TestKnownIssueACallThatWentOutBeforeARenewalIsRefusedForGood` in internal/api/originapi shows the cause that is known.
