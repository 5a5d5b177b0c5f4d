# Commands acted on a state that their author had not seen

Found by an independent test of commands, by a model.

## How it showed

- `late-purge-of-two-titles-deletes-a-later-withdrawal`: a stalled `purge` of two titles deleted the second, which was withdrawn meanwhile.
- `late-aps-add-undoes-a-later-change` and `list-of-sites-undoes-a-retirement`: `aps add` wrote back what it had read, over another operator's change.
- `late-forecast-in-another-spelling-undoes-a-later-one`: a late forecast was not refused if its accents were spelt otherwise.
- `refused-release-start-is-rolled-out`: a `release start` was refused for a hold that began during its plan, and was rolled out all the same.

## Cause

A title's count of changes was read only when its turn came, and `aps add NAME` took its mark after its read. A mark under 2 s old was not checked,
which is sound only for a command that has read nothing. Forecasts' titles were compared byte by byte. The end of a hold was refused after its placement was committed.

## Fix

`withdraw` and `purge` note all counts first. `aps add`, `aps tokens`, `load` and `rollback` take their mark before they read. A list of sites is always checked,
and again under the lock that orders changes to sites. Forecasts are logged in one spelling. A release whose placement is pending is acknowledged, and leaves the later hold in force.

## Test

`TestACommandForSeveralTitlesUndoesNoChangeSinceItBegan` in internal/origin, and those of internal/fleet/overtaken_test.go.

## Cost

A `withdraw` or `purge` of several titles lists the catalogue once. Of two commands at once that describe the same site differently, one may get 412, and must be given again.
