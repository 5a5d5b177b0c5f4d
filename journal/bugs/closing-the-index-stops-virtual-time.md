# Closing the index stopped virtual time

Two of the origin's tests hung in one whole run, having passed three times each since their move to virtual time.

Closing the index fails any merge that Pebble has under way. Our listener then slept for 100 ms, to keep Pebble from trying again at once, and Pebble holds its lock over that call.
`Close` waited for the lock, and a wait for a lock stops the virtual clock, so the sleep never ended. On the real clock it cost a stop 100 ms. The sleep now ends at `Close`.

Any timer that runs under a lock which others want can do the same, and only by chance. So repeat a test many times on a busy machine after moving it.
