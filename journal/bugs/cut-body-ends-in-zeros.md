# A body that was cut after its beats ended in zeros

Found by an independent test of the clients on real processes, by a model.

## How it showed

Python's http.client, sending `Icy-MetaData`, got 200 and an empty body. curl saw the cut.

## Cause

Beats are leading zeros of the next piece's size. With nothing after them they read as the last piece.
The same mistake was elsewhere: over HTTP/1.0, as behind some proxies, a body with filler has no length, so any close ends it well.

## Fix

From the first such byte until the answer is finished, the socket is set to end with a reset (`SO_LINGER` of 0).

We had planned to end the zeros with another digit. That needs a tablet that is alive, and would tear the chunk if a restart came just then.
The option belongs to the socket, so it also holds when the tablet is killed and the port's keeper gives up.

## Cost

Two system calls for an answer that has beats. A program that serves `Handler` itself sends no zeros, but its clients of HTTP/1.0 still can't see a cut.

## Test

`TestACutBodyThatCouldPassForWholeEndsInAReset` in tablet, which failed before in both forms.
