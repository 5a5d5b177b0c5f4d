# A premiere couldn't begin by lease

Found by an independent test of views on real processes, by a model.

## How it showed

Twenty seconds after a film had opened, with no origin, a tablet whose lease had it got 503.

## Cause

A site looked for new manifests when its track table changed, or after a third of the term. An opening changes no table.

## Fix

The terms of passes, which come with a heartbeat's answer, have a number that changes whenever the node sees a closed version open: by its date, by new dates, or after a withdrawal.
The site then looks within 6 s.

The catalogue's own mark would have done, but changes with each publish. Through a night's release, 12,000 sites would have asked for a lease every few seconds.

## Cost

An optional field in those terms, and one lease for each site at an opening, or when it changes its node. While leases are on, a node lists the open titles after each change, and not only when a lease is asked for.

An origin that fails in a premiere's first seconds still leaves sites without its manifest, and a lease from before the opening doesn't have the title. Either could be given earlier only by telling what the embargo hides.

## Test

`TestAPremieresManifestIsKeptWithinSeconds` in internal/offer/ap, which was the known issue's test, and `TestAccessPointsAreToldWhenAClosedVersionOpens` in internal/keep/origin.
