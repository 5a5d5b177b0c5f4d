# A rolling restart herds all devices onto one voter

Found by an independent fault test. Three voters with links of 40 Mbps were restarted in turn under 36 tablets. They then sent 39, 0 and 0 Mbps, and tablets played 45 to 88% of the time.

## Cause
`passOver` moved all of a failed node's callers to the next in the list, and nothing took them back to a voter.

## Fix
Each client has a [home](../homes.md) among all nodes, and its own order of the others. It goes back once the home says that it is ready. An access point's stream looks for its home twice as often as before.

## Cost
A device that is away and in use asks `/readyz` every 10 to 20 s.

## Tests
`TestEachNodeHasItsShareAgainSoonAfterARollingRestart` and `TestAFailedNodesCallersSpreadOverAllOthersAndNeverWaitForItAgain`, in internal/api/originapi.
