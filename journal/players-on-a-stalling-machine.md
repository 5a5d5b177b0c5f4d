# The tablet's and the players' tests on a machine that stalls

The tests ran on four busy cores, with their syncs delayed and their processes stopped now and then.

| failure | cause | fix |
| --- | --- | --- |
| Seven tests of `tablet` waited for a minute, with each sync taking 150 ms | The product. A placement's record took over 0.5 s to save, so an offer had its placed copies left out. It was filed under the new number all the same, so the tablet didn't look again | An offer is filed only under a number that the tablet works under |
| The players' test, in its first run with pauses of 0.3 s | The product. One slow check ended a get, and the next took the lowest rung | [A dip must last for three checks](recorded-roads.md#as-shipped) |
| The same, with each sync taking 150 ms | A tablet with a spool started 1.6 s after the direct player, which has no disk | The short roads' tablets have no spool. Those of `-full` and of the passenger's test have |
| `TestUnattendedRunIsScored`, twice, for verdicts of over 0.35 s | The package's other tests started their browsers on the same cores. By itself it passed three times of three, with syncs stalled for half of the time | It runs before them |

## Tests that changed
No limit changed.

| test | change |
| --- | --- |
| `TestStockPlayersDoNoWorseThroughTheTablet` | A player's two rides set off together, once both are ready. They were 2.1 s apart, so a pause could count as a stall in only one. The short form no longer covers the spool |
| `TestUnattendedRunIsScored` | Not parallel |
| `aloneOn` in `tablet` | It sets the look-up's time to zero, which one of its tests then sets itself |
