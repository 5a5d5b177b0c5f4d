# The tablet's and the players' tests on a machine that stalls

The tests ran on four busy cores, with their syncs delayed and their processes stopped now and then.

| failure | cause | fix |
| --- | --- | --- |
| Seven tests of `tablet` waited for a minute, with each sync taking 150 ms | The product. A placement's record took over 0.5 s to save, so an offer had its placed copies left out. It was filed under the new number all the same, so the tablet didn't look again | An offer is filed only under a number that the tablet works under |
| The players' test, in its first run with pauses of 0.3 s | The product. One slow check ended a get, and the next took the lowest rung | [A dip must last for three checks](recorded-roads.md#as-shipped) |
| The same, with each sync taking 150 ms | A tablet with a spool started 1.6 s after the direct player, which has no disk | The short roads' tablets have no spool. Those of `-full` and of the passenger's test have |
| `TestUnattendedRunIsScored`, twice, for verdicts of over 0.35 s | The package's other tests started their browsers on the same cores. By itself it passed three times of three, with syncs stalled for half of the time | It runs before them |
| `TestAChunkThatIsHeldBackGoesOutWhenTheTabletStops`, with syncs of 200 ms on average | Its view could begin before the placement's record was saved, and so in a smaller rung than it waits for: 7 times of 30, and none of 30 after the save | It waits for the record first, and then passed 40 times of 40 |

## Counts
The runs took turns among three conditions: syncs of 200 ms; syncs that stall for up to 3 s every 8 s or so; and rarer stalls with pauses of up to 0.5 s. Five of the players' runs had none.

| tests | passed |
| --- | --- |
| `tablet` with `-race` and its known issues, after the first fix | 7 of 8. The other is the last row above |
| Its newest tests and known issues, with a pause of up to 0.7 s every 3 s | 9 rounds of 9 |
| The players' test with all its fixes, five times with its whole package | 16 of 16 |
| `demo`, after its fix | 6 of 6 |
| `console`, `mobile` and `portkeep` | 7 of 7 each |

## What is left
The players' test and the demo's run are in real time. A pause of over a second as a ride begins can still fail the one, and one of over 0.35 s among many verdicts the other.
The two tests of a chunk that is held back need two saves to end within 4.5 s.

## Tests that changed
No limit changed.

| test | change |
| --- | --- |
| `TestStockPlayersDoNoWorseThroughTheTablet` | A player's two rides set off together, once both are ready. They were 2.1 s apart, so a pause could count as a stall in only one. The short form no longer covers the spool |
| `TestUnattendedRunIsScored` | Not parallel |
| `aloneOn` in `tablet` | It sets the look-up's time to zero, which one of its tests then sets itself |
| `TestAChunkThatIsHeldBackGoesOutWhenTheTabletStops` | One more wait in its set-up |
