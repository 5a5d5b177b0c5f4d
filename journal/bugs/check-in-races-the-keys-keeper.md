# A capped tablet missed that its cap was lifted, after a rotation

**Seen:** once, on crowded cores. A tablet at its central cap, with no access point, stayed capped after the check-in that should have lifted the cap. The keys had been rotated meanwhile.

**Tracing it.** The fault test takes seven minutes for one check-in. So 600 tablets were enrolled at a real origin, the keys were rotated, and each tablet made just that check-in, in four processes on two cores.

| outcome of 2,400 | before | after |
| --- | --- | --- |
| Answered | 2,249 | 2,400 |
| "Certificate signed by unknown authority"; the next try is 5 minutes later | 76 | 0 |
| 401, and counted as made; the next try is an hour later | 75 | 0 |

**Cause.** The check-in's first handshake tells the bundle of the rotation. That wakes the daemon's keeper, and both then catch up side by side.

- The client tried again only if the bundle was still behind. If the keeper had finished first, the failure was final.
- A tablet whose certificate is retired renews it as a stranger. TLS sessions are filed under the bundle's position when their ticket comes. If the keeper has renewed by then, the next connection resumes the stranger's session, and gets 401.
  The client had used its one retry, and the tablet took any 4xx for an answer. The session's part is from reading: the 401s were seen, and went with one more try.

The first guess, from reading alone, had only the last step: that a refusal counts as a check-in. Mending that alone would have left both failures, at five minutes each.

**Fix.** The client tries again once if the keys have moved or must move, and once more after a 401, which drops the session. A 401 to a tablet with a credential, or a 429, leaves the check-in due.

`TestACheckInGoesThroughHoweverItMeetsTheKeysKeeper` forces each order, and `TestACheckInThatWasTakenForAStrangersStaysDue` the last step. All failed before.
