# A box that started in 1970 kept yesterday's seats

**Found by** a review of the code.

**How it showed.** A fixed screen showed the last evening's bookmarks in the morning, and its page then kept that seat alive.

**Cause.** A seat that was last seen in the future counted as seen just now.

**Fix.** A record also has that time by the origin's clock. While the box's clock is behind a record, the seat's bookmarks wait, and its age limit and views hold. It is judged once the clock is set or the origin is heard, which also covers a clock that goes on from where it was switched off. To forget such seats at once would have lifted a child's limit at every restart. A limit that today's passenger has been shown stays.

**Tests.** `TestABoxWhoseClockHasGoneBackTellsANightFromARestart`.

**Cost.** After a restart in a tunnel, such a box shows no bookmarks until it has a link.
