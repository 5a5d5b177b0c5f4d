# A connection with no pass went on after its title had closed

Found by a model that compared the documents' promises with each other. The first answer was to weaken the promise.

## How it showed

A client with no pass asked an access point for a chunk of an open title. The title was withdrawn. The same connection got the rest of it, for up to 10 minutes.

## Cause

The origin's yes cleared a connection just as a pass did. Three more forms had the same cause:

- A yes to a question that showed an expired pass, or another title's, counted as a yes to that pass.
- A pass cleared a connection for 10 minutes even in its own last second.
- A request could join a question, or the fetch of a manifest, that the origin had answered before the closing.

## Fix

Only a pass clears a connection, and never beyond its own end. Any other request is served on the answer to a question that was sent after it came.
A hello still goes by a recent yes, since an offer has no byte of a title.

| option | why not |
| --- | --- |
| The origin announces closings, as it does purges | A site learns that its stream is dead only after seconds. An origin of c202f09c would announce nothing |
| A yes lasts 1 s | A request just after the acknowledgement would still be served |

Neither was built. Tablets of c202f09c send their pass with each hello, so their views are untouched.

## Cost

A request with a pass reads the clock once more. One without waits a round trip of the backhaul, or two if two questions are under way, and costs the origin one small request.
Those are a tablet's stock, and views that are over a day old. Where the origin takes over 750 ms they are now refused every time, and not only the first.

## Test

The four in internal/offer/ap/closing_test.go. Each failed before the fix.
