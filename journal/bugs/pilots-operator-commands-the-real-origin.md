# An operator of a pilot purged a real film

**Found by** an independent test of the fixes to restores.

**How it showed.** A second origin was founded with the same keys. An operator who was enrolled only there withdrew and purged a film at the first.

**Cause.** A certificate named no cluster, and the origin takes one that is not on its record.

**Fix.** The certificate of an operator, a publisher or a monitor names the cluster that enrolled it. `wire.Guard` refuses another's, at nodes and at sites, and the origin neither records nor renews it. [The options](../trial-keys.md#peoples-credentials).

**Tests.** `TestAPersonWhoEnrolledAtAnotherClusterWithTheSameKeysIsRefused` and `TestPeoplesCredentialsOutlastARestoreThatLacksThem`.

**Cost.** About 50 bytes in such a certificate. People must enrol again at a cluster that is founded anew, though not at one that is restored.

## What is left

One that release 6 enrolled names no cluster until its own renews it. At another it looks like one from `credentials issue`, or one whose record a restore has lost, and both must go on working. `TestKnownIssueAnOperatorWhomReleaseSixEnrolledAtAnotherClusterIsLetIn` shows it.
