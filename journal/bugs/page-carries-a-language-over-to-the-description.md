# English in one film gave the description in the next

Found by an independent test of the clients, by a model.

## How it showed

A passenger chose English on the page. The next title listed its English description of the picture before its main sound, and the description played.

## Cause

A choice whose name the next title lacks went to the first track in its language.

## Fix

It goes to a track of the same kind, and among those to the default. So a chosen description also carries over to a description.

## Cost

A description's key in a bookmark now ends with `/described`. One without that, as c202f09c saved it, still finds its track by name.

## Test

`TestALanguageCarriesOverToItsMainSoundAndADescriptionToADescription` in tablet, which failed before.
