# A stock that could not be listed stopped a tablet

Found by an independent fault test. With EIO in the listing of `stock`, the tablet exited at every start, since that error was passed on.

It now warns, and runs with no stock until the next start. The files that it can't list take room that it doesn't count, as on any disk that is smaller than it was said to be.

`TestATabletPlaysWithoutAStockThatCannotBeListed` in tablet shows it.
