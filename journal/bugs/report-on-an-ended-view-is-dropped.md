# A passenger's report on a view that had ended was dropped

**Found by** a review of the code.

**How it showed.** An age limit, or a seat's ninth view, can end a view whose player still shows what it has in hand. Its next report got a 410, and that time was not counted.

**Cause.** A passenger could have named another's view, so only the operator might report on an ended one.

**Fix.** A seat remembers how far its last eight ended views had counted, and takes their reports within its own credit, for the title that they played. That is only in memory, so the spool has nothing more to forget.

**Test.** `TestAPassengersReportCountsAfterItsViewHasEnded`.

**Cost.** None was seen. Such a report is still lost after a restart, or once the seat is forgotten.
