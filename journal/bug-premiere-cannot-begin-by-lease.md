# A premiere can't begin by lease

Open. Found by an independent test of views on real processes, by a model.

## How it showed

Twenty seconds after a film had opened, with no origin, a tablet whose lease had it got 503.

## Cause

A site looks for new manifests when its track table changes, or after a third of the term. An opening changes no table.

## A fix to try

Send the lease catalogue's mark with the terms of passes. None has been tried.

## Test

`TestKnownIssueAPremieresManifestIsNotKeptForLeases`.
