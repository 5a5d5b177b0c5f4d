# Large text on a phone's side hid the page

**Found by** a review of the page, in Chromium.

**How it showed.** The header hid the list, the details hid Play, the player's controls collided, and subtitles did not grow. Back had a dead press for each film that had been left.

**Cause.** Only narrow screens had rules for large text, and not low ones. Subtitles went by the picture's height alone. To leave a film replaced its step with a second one for the list.

**Fix.** Low screens get a header that scrolls away and a player in three rows. Subtitles are at least nine tenths of the page's text. A film that was opened from the list is left by going back.

**Tests.** `TestLargeTextOnAPhonesSideHidesNothing` and `TestBackClosesAFilmsDetailsAndLeavesNoDeadStep`. The subtitles' size was checked only in screenshots.

**Cost.** None.
