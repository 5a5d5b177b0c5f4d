# A list of sites that resumed undid a retirement

Found by an independent test of the operator's commands, by a model. It had also been [a lead](../leads-commands.md), and was fixed as that.

## How it showed

`resumed-list-undoes-a-retirement`: the origin was killed in the midst of a list of 12,000 sites. The last site was then retired, and the list's repeat brought it back.

## Cause

A command was checked for lateness only before its first step.

## Fix

Every change of the roster is checked when it gets its turn. On real processes the repeat now gets 412, and the site stays retired.

## Test

`TestALongListThatResumesUndoesNoChangeSince` in internal/fleet.

## Cost

The refusal leaves the pages that were written.
