# A damaged record lifted a seat's age limit

**Found by** a review of how seats are restored.

**How it showed.** After a start that found the record damaged, a seat with a limit of 6 played a film rated 18.

**Cause.** A damaged record was read as an empty one.

**Fix.** Its limit is 0 until one is chosen. The page shows that, and the log says why.

**Test.** `TestADamagedSeatFileLiftsNoAgeLimit`.

**Cost.** A passenger who had no limit must choose again too, and loses the views above 0. The tablet's own seat has a record only if it was once given a limit, and needs `PUT /seat`. A file that release 6 named has the key only inside, so its passenger still gets a new seat.
