# A node takes seconds to answer after a partition

[The seventh check](seventh-check.md) once saw a voting node take 4.9 s to answer look-ups after a cut of 14 s.

I cut each of three nodes off in turn for 14 to 15 s, and asked every node for a title twice a second.

| how the cut treats packets | cuts | until the node answered again | look-ups that the other two failed after the cut |
| --- | --- | --- | --- |
| drops them | 12 | 0.2 to 7.7 s, and over 3 s five times | 0 |
| answers with a reset | 12 | 0.1 to 0.9 s | 0 |

So the time goes to connections that the cut has left silent, which must time out or be tried again by TCP. It is no catching up.
The node may not answer before it has heard the majority, and a tablet goes on to the next after 2 s. No promise is broken, and nothing was changed.
Shorter limits on the peers' connections would end sound ones on a busy machine.

My first cuts marked connections by their state, and missed some. They seemed to show a node of the majority failing for 18 s. With rules that keep no state, none did.
