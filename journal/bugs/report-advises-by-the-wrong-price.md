# The planning report advised by the wrong price

Found by an independent review, which used the report as a planner would.

| how it showed | cause | fix |
| --- | --- | --- |
| The best buy ignored the cellular bill in the next column | Purchases were ranked by their own price | They rank by that less the cellular saved. Those that pay for themselves come first |
| 108 tablets were enlarged and 34 priced, which decided the advice | The default count was the most that play at once, since a timetable may make a vehicle of each trip. That is the least that a fleet could have | What is simulated is what is priced. `--fleet-tablets` is for a smaller fleet |
| A site with 3 late chunks had the red of one with 1,069 | The eighth worst site set the scale | The worst does, and red is a third of that or more |
| Nothing said that the viewing is made up | Only the manual did | It is among the assumptions, in the import too |

## Cost

With a vehicle for each trip, larger tablets now look dearer than they are, until the fleet's size is given. The JSON has `net_price`.

## Tests

`TestTheBestBuyCountsTheCellularThatItSavesAndAllTheTabletsThatItEnlarges` and `TestTheMapKeepsRedForTheWorstAndTheViewingIsSaidToBeMadeUp` in sim/report, in a real browser.
