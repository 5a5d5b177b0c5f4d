# A stock's list that could not be saved never was

A lead from an independent reading of the tablet. After one failed write, a restart found the stock with an old list or none.

The list was followed before it was saved, and the next look-up saw the same digest and did nothing. The folder now keeps the unsaved list in memory, and each look-up tries again.

`TestAStocksListIsSavedOnceTheDiskTakesIt` in tablet shows it.
