# The console misled in five ways

Found by an independent review, which used the console as an operator would.

| how it showed | cause | fix |
| --- | --- | --- |
| "None is on record" for `bus 12`, just after it had found "Bus 12" | The search of the present passes over case and accents, and the history does not | The console and `roadside passengers` first take the name from the present. The history stays exact, since two vehicles may differ only in case |
| A click on an incident showed three others | A site's incidents share its dot, and the tip had the dot's first three | The tip is of the one chosen, and counts the rest. One with no place leaves no tip |
| A vehicle that had not been heard since its stall began looked healthy | Its figures were those from before, with no age | One whose last report told of a viewer says after a minute how long it has not been heard, and ranks above those with the same harm |
| A site with no data was ranked as 0 | It came last, but with "0.0 Mbps" or "0.0%" | It has "not measured", and a dash in the command's table |
| An old shortfall showed for 4 s at a new loss | The status gave the last finding's bytes in every stage, and a new plan, as after a retirement, does not clear that | It gives them only in the stage `shortfall` |

## Cost

A search for incidents by name asks one more question. A vehicle whose film has simply ended is `not heard` too, until its next report: nothing tells the two apart. After five minutes it leaves the list, as before.

## Tests

incidents_test.go in rollout/console, in a real browser. `TestAVehicleThatFallsSilentWithAViewerIsUnheard` in model/experience, and `TestAnEarlierShortfallIsNotShownForANewLoss` in sim/faultsim.
