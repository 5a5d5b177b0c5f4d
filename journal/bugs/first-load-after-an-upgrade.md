# The first load after an upgrade dropped forecasts, and undid commands

Found by an independent test of the operator's tools.

## How it showed

The last release had loaded a forecast of 10. The list now said 9,000, and no load ever took that. The same load overwrote a later `aps add`.

## Cause

That release keeps no record of what a load has listed. We had guessed that every forecast was a command, and that no site's value was.

## Fix

The audit log says which they were. The first load reads it, and keeps just the sites and titles that a command has named since the last load.

## Cost

That load reads the whole audit log.

## Test

`TestTheFirstLoadAfterAnUpgradeTakesAllButWhatCommandsHaveSet`

## Our first try

It took every row of an old `aps add --list` for a command, so that no load could change those sites. An independent test found that. Only a command that names one site now counts.

The second let any later list that named the site strike that command off, as another independent test found. The audit log does not say which columns a list had, so the command now stands, and the load names the site as kept.

That kept all of such a site, even a disk that a later list had resized, as a third test found. The log does have the values of the command, so a field is now kept only while it still has that value (`TestTheFirstLoadAfterAnUpgradeReplacesWhatAListHasSetSinceACommand`).

## A field that was only repeated

The last release's `aps add` sends every field, with the site's own values for those that were not given, and nothing recorded what the load before it had set. So a field that the command only repeated was kept too.
The load is now refused, before it changes anything, if a row differs from such a site in several fields (`TestTheFirstLoadAfterAnUpgradeRefusesARowThatACommandMayOnlyHaveRepeated`).

## What is left

Where just one field differs, it is taken for the command's, and the load names the site. That is wrong if the row has been given the command's value, and a new one for another field.
To refuse that too would refuse the ordinary case, in which an unchanged city is loaded over one command.
