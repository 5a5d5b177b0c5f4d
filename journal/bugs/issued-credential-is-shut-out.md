# A second credential that was issued under one name ended at a rotation

An independent test found it. `credentials issue rescue` was run twice, since the first file was lost. The second worked until a rotation's second step.

The origin keeps one credential on record for a name, so that a forged one can't hide behind a real name. We kept that. `issue` notes each name beside the key file, and refuses it a second time.
It can't know of a name that was issued from another copy of the keys, or by an earlier release.

`TestANameIsIssuedOnlyOnce` in internal/cli shows it.
