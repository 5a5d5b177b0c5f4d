# A bus that refuses all its passengers shows none refused

**Found by** an independent fault test, with a full spool and with a full box.

**Cause.** Refusals were counted where the engine failed. The server's own never came there. The engine also counted each timeout of a wait that went on, so ffmpeg in a tunnel was "refused" every 30 s.

**Fix.** One wrapper around the players' routes counts each answer that is cut short, or is an error for which the request is not to blame. The Go API counts at its two entries.

**Tests.** `TestEachRefusalCountsOnceWhateverItsCause` and `TestAPlayerThatIsKeptWaitingHasNotBeenRefused`. Four tests had used the count as a clock, and now sleep in virtual time.
