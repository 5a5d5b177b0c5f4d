# Anybody could make an access point count as having taken a key step

It was read in the code, and then shown by a test. A renewal needs only the public certificate, and recorded the step. A rotation waits for each access point's step, so it could go on too early.

That step is now recorded only if the access point asks under its own credential, or once it shows the new certificate. A tablet's renewal is relayed, so it can't prove that, and no rotation waits for it.

`TestAnAccessPointsStepIsNotRecordedOnAnothersWord` in internal/keep/origin shows it.
