# A lost former manifest was never mended

Found by an independent test of the operator's tools, by a model.

## How it showed

`former-manifest-is-never-mended`: the purge that the restore advised did nothing, and no node was healed again.

## Cause

The manifest from before a title was examined is kept under its live version, which a purge keeps.

## Fix

A purge forgets it if every node confirms that it is lost. The first attempt forgot it always, but a look-up may have just named it.

## Test

`TestAPurgeForgetsAFormerManifestThatIsLost` in internal/origin.

## Cost

A purge of an examined title reads one manifest.
