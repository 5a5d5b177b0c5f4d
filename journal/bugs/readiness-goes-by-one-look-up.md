# The tablet's readiness went by one look-up

Found by independent tests of the clients, by models: the first by reading, and the others on real processes. The first two came with the fix that made `/readyz` heed look-ups.

| how it showed | cause | fix |
| --- | --- | --- |
| On a link where a look-up takes 2.5 s, it stayed 503 after one failure | Each check gave its look-up 2 s | The look-up outlasts the check, and serves the next |
| With a lease and no origin, it was 503 after a request for a withdrawn title | That one title stood for all | A running lease and a site in range are enough |
| It was 200 after the page had failed to get the list | Only a film's look-up counted | So does the list's |

## Cost

None. Checks that come together now share one look-up.

## Test

`TestATabletWithSlowLookUpsBecomesReadyAgain`, `TestATabletIsReadyWithNoOriginOnlyWhileItHasALease` and `TestATabletThatCantLookUpTheListIsNotReady`, in tablet. All failed before.
