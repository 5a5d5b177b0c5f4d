# A quick rotation ends films on cellular

Found by an independent fault test. c202f09c has it too.

## How it showed

Twelve tablets played to ffmpeg over cellular, while the three steps were taken one after another. Up to 10 films ended with "watching needs a tablet's credential", though their tablets had been renewed.

## Cause

A tablet whose certificate is retired connects as a stranger. If another call finishes the renewal first, the client does not try again after the 401, and the tablet takes that for a lasting refusal. Its connection and its TLS session also outlive the renewal.

## Tried

| change | films that ended, of 12 in each run |
| --- | --- |
| None | 0, 0, 1 |
| After a rotation, a 401 closes the idle connections, and is tried again up to three times | 1, 0 |
| The same, and the TLS session is forgotten, in case a stranger's ticket came after the renewal | 0, 0, 0, 3 |

Neither was enough, since a renewal can take longer than any few tries.

## Fix

A tablet that has a credential waits out a 401, as it does a 503. Each 401 ends the client's idle connections and its TLS session. A client that keeps its own keys tries once more.

In four runs, one of them through a tunnel, none of 48 films ended. Beside them, the unfixed code ended 3 of 12.

## Cost

A tablet whose credential can never be renewed gives up on a chunk after the usual wait, and not at once.

## Tests

`TestAFilmOutlastsThe401sOfARenewal` in tablet, and `TestACallThatWentOutBeforeARenewalIsRepeated` and `TestNoConnectionOrSessionOutlastsA401` in internal/api/originapi.
