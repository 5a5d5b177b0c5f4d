# A release left out titles whose names begin with a dot

Found by an independent test of the clients, by a model.

## How it showed

`release-folder-drops-dotted-titles`: of a folder with the packages `.45` and `Harbour`, only the second was published, with status 0 and no word.

## Cause

Every such name was taken for a hidden file.

## Fix

A package or video with such a name refuses the release before anything is sent. It is not published, since a dot is also how a delivery in progress or an old cut is hidden. A list, or its own path, publishes it.
Other hidden files, and the `._` files of macOS, are passed over as before.

## Test

`TestATitleWhoseNameBeginsWithADotIsNotPassedOver` in internal/publish.

## Cost

A package or video that is hidden in a release's folder must be moved out.
