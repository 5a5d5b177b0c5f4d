# The leader's parts, and a status without its lock

## The split
`fleet.term` had 121 methods. It now has about 35, and only leads. The `tenure` is the fenced right to write, which all parts share. The `archive` has the settings and blobs,
and learning, viewing time, salvage, the registry and the city's geography each have a type. Those reach the leader through five calls. The settings left the leader's lock with that.

## The status
Each status copied every member under the leader's lock. A profile at 12,000 agents showed something else too: two thirds of a status's time went on listing and sorting 8,000 titles,
only to find that they had not changed. It now waits for etcd, and looks at the catalogue's channel.

| option | verdict |
| --- | --- |
| Keep every figure as a running sum | Not built. The stragglers, the estimate and the loads each need all sites, and each new rule would need its own sum |
| Copy only the members that have changed | Not built. They are written in dozens of places, and one that was missed would show a wrong status for good |
| **Keep a survey ready while anybody asks** | Kept. It is taken four times a second, and dropped at each of the leader's decisions |

So the cost no longer grows with the number of consoles. A command's effect shows at once, since the next question then waits for a new survey. That is the one case in which a reader still waits for the lock.

## A Step
While a placement was pending, each Step sorted all its sites by their progress. With 1,000 or more still filling, it now does so once a second. A further cut, or a poll, is followed at every Step.
That takes the mean Step at 48,000 sites from 3.2 ms to 0.65 (`-bench Leader/filling`, one run each on busy cores).
Keeping the three lists up by difference would not have helped, since a site becomes stuck by time alone.

## Tests that changed
| test | change |
| --- | --- |
| `TestALeaderDoesNotSayForEverThatItIsAtWork`, `TestASettingThatIsMadeWhileTheStoresAreSearchedStays`, `TestCallersShareAReadOfTheCatalogueThatBeganAfterThem` | They build the new types, and check the same |
| `TestOperatorsReadsQueueApartFromSummariesAndEndWithTheirCallers` | It holds the refresher's turn and the lock, in place of the old queue and the lock |
| `TestNewsIsChargedWithinATenthOfItsEncoding` | It compares with the patches, within the same tenth |
| The agent's tests that waited on the clock | They run in `testing/synctest`, over pipes, with the same checks |
