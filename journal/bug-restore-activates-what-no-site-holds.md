# A restore activates what no site holds

Open. Found by an independent test of rollouts on real processes, by a model.

## How it showed

A backup from before a release was restored to five full sites. Its placement was activated with 29 of its 45 MB at no site.

## Cause

The whole placement is asked for beside the later copies, and can't fit. The second superseding then leaves every site unconfirmed.

## A fix to try

Activate what is verified, and reach the rest by a chain. None has been tried.

## Test

`TestKnownIssueARestoreActivatesWhatNoSiteHolds`.
