# The status was settled while a retired site had the only copies

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`retired-site-not-replaced-at-settled`: the site was switched off as told, and 17 chunks had no copy left.

## Cause
Its late copies waited out the grace period of another site, and the status is settled during that. It was also settled at a shortfall, and until the leader next counted its fleet after the retirement.

## Fix
No grace period runs while a retired site has copies to replace. The status is not settled while such a site is up, and names it if there is no room. Nor is it settled between a change and the next count.

## Test
`TestARetiredSiteIsReplacedThoughAnotherMayYetReturn` and `TestARetiredSiteThatCannotBeReplacedIsNamed` in `internal/faultsim`.

## Cost
A retirement in a hold also starts the bulk for sites whose power may yet return. `status --wait` goes on waiting at a shortfall until the hold ends or disks are added.
