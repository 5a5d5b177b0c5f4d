# A body that is cut after its beats ends in zeros

Open. Found by an independent test of the clients on real processes, by a model.

## How it showed

Python's http.client, sending `Icy-MetaData`, got 200 and an empty body. curl saw the cut.

## Cause

Beats are leading zeros of the next piece's size. With nothing after them they read as the last piece.

## A fix to try

End them with another digit. The connection must first be taken from the port's keeper, or a restart at that moment would tear the chunk. None has been tried.

## Test

`TestKnownIssueABodyThatIsCutAfterItsBeatsEndsInZeros`.
