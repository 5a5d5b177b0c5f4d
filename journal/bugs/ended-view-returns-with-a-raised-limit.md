# A view that an age limit had ended came back

**Found by** an independent review of seats.

**How it showed.** A view above a lowered limit played again once the limit was raised, even under a central one. In another tab it played on from its buffer. And `null`, which lifts a limit, got a 400.

**Cause.** A lower limit ended nothing: each request was only refused while it held. The page heard of that only when it needed a chunk. The field was not marked as one that may be null.

**Fix.** A change of limit ends every view that is not known to suit both the old and the new one, and their files are gone before the new one is saved. A page that plays asks for the limit every second.

**Tests.** `TestAViewThatAnAgeLimitHasEndedStaysEnded` and `TestALowerAgeLimitStopsAFilmThatAnotherTabHasInItsBuffer`.

**Cost.** The first change after a restart reads the seat's manifests. A playing page makes one small request a second, which touches no disk or link.
