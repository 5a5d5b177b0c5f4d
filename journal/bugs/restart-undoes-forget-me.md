# A restart undid *Forget me*

**Found by** an independent test of the fixes to seats, in Chromium.

**How it showed.** The disk refused to delete a seat, and the box restarted. The page's repeat got a 200, and the next passenger at that screen was offered the last one's film.

**Cause.** `seats.left` had the request's ID, though the deletion had failed. The start took the seat up again, and the repeat passed for done. `DELETE /seats` was undone in the same way.

**Fix.** A departure says which seats it ended, by when they were taken, and a start takes up none of those. To save the ID only after the deletion would have left the seat on show until a repeat, which may never come. If the disk took neither, the repeat is a first request.

**Test.** `TestAForgottenSeatThatCouldNotBeDeletedStaysForgottenThroughARestart`.

**Cost.** Up to 10 bytes for each departure. While `seats.left` can't be read, passengers get a 503.
