# A seat that one start couldn't read was forgotten

**Found by** a review of the code.

**How it showed.** A box that couldn't read a seat's record at its start deleted that seat's files. The tablet's own seat lost its age limit so, and unread bookmarks were written over. A view whose file failed for a moment got 410, so the page dropped its report, and one that hung held up all the seat's others.

**Cause.** Every failure of a read counted as a loss. Only the record said whose a seat's files were, so they could not be kept without outlasting *Forget me*. Views were read under the seat's lock.

**Fix.** Only a file that is absent or damaged is lost. Any other is read again at the next request, which gets a 503 until then. Views are read outside the lock, and `server/status.go` alone gives statuses.

A seat's files are named by a random ID, the time, and the key's hash. To name them by the hash had been turned down, since a key that returns would have the same names. Nobody had thought of using both.

**Tests.** `TestASeatThatAStartCannotReadComesBackWhole`, `TestASeatThatCannotBeReadIsStillForgotten`, `TestADamagedSeatFileCostsNoBookmarks`, `TestASeatOfReleaseSixOpensWhole`, `TestAViewThatCannotBeReadForAMomentHasNotEnded` and `TestAViewWhoseFileHangsHoldsUpNoOther`.

**Cost.** A seat whose record stays unreadable plays nothing until it is forgotten or given a limit. A seat that release 6 saved has no hash in its names, so is still dropped if its record can't be read.
