# A restore let purged, embargoed and age-barred films play again

Found by an independent fault test.

## How it showed

After a backup, one film was purged, one was put under embargo, and an age limit barred a third. After a restore all three played, and the status was `settled`.

## Cause

Devices kept and handed back only revocations. Purges, withdrawals, dates and settings followed the newest era.

## Fix

All are entries of [one signed list](../withheld-list.md), and a restored origin opens nothing until most sites have handed theirs back.

## Test

`TestARestoredOriginOpensNothingUntilMostSitesHaveHandedBackTheirLists` in internal/keep/origin, and `TestARestoredOriginNamesTheSitesThatItAwaitsAndTakesBackTheAgeLimit` in internal/cli.
