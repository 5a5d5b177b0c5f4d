# Two outages become one, and a brief one becomes none

**Found by** an independent fault test, and the second by the last check of release 6. A site came back while the origin restarted, was up for 45 s, and failed again. The history had one outage. And one of under 2 s could be absent, though the status had shown it.

**Cause.** An outage that nobody saw end was joined to any that began within ten minutes. The leader found outages by a look every 2 s, and a question could even put an older look in place of a newer. By the same guess, each new leader took such an outage to have lasted until its own term, and blamed that site for later stalls.

**Fix.** Two parts are joined only if nobody recorded the time between them. Each step of the leader that changes a site's health notes that, and no look has a say. Seconds down are summed from the outages. A recalled outage lasts to the end of the gap in which it was lost.

**Tests.** `TestAnOutageEndsThoughNoLeaderSawThat`, `TestEveryOutageThatTheStatusShowsIsInTheHistory` and `TestAnOutageThatNobodySawEndIsNotStretchedOverLaterTerms`.

**Cost.** A quiet radio that a new leader needs minutes to find again is now two outages.
