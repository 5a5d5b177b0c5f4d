# One weak tablet made an idle site say radio-busy

Found by an independent test of the access points on real processes, by a model.

## How it showed
`one-slow-tablet-shuts-the-radio`: a minute after its first tablet had crawled, a site refused five fast ones.

## Cause
The first tablet was all of the site's pattern. Newcomers were refused by it, and a refusal measures nothing.

## Fix
A pattern below a sixteenth of the configured rate must be borne out. One tablet does not do that. Each further one is believed for 10 s after the last sample, and all for 40 s. Then the next newcomer finds the site as it is at a start.

## Set aside
A sixth in place of a sixteenth: sites whose first tablet was at the edge of range then forgot what they knew, and `TestALadderRarelyStallsWhereCellularIsAmple` failed.

Giving the configured rate four times the weight of one tablet: every site would promise too much for its first half minute of airtime.

## Test
`TestOneWeakTabletDoesNotShutAFreshSite` and `TestAPoorRadioIsBelievedWhileTabletsBearItOutAndThenTriedAgain` in `internal/serve`.

## Cost
Where the radio really is that poor, the first request after a pause may be admitted and then withdrawn. Giving the true `--radio-link-mbps` ends that.
