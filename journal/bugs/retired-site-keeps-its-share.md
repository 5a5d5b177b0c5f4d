# A site that was retired after its repair kept its share

Found by the fault schedules, with seed 2986, once other fixes had changed their course.

## How it showed
The leader settled, and a retired site still had its share. It would have served that on its return, and no grace period would have run for the next loss.

## Cause
The site was already unconfirmed and replaced. A plan found nothing to move, and the end of the bulk, which empties such a share, was not due again.

## Fix
A retirement makes the bulk due again.

## Test
`TestASiteThatIsRetiredAfterItsRepairLosesItsShare` in `internal/faultsim`.

## Cost
One further job and one switch.
