# A list against a later command

## The problem

A list of sites or titles is read again whenever one row is added. In two tests on the real programs that undid `aps add` and `forecast` for rows which had not changed.

## Options

Only the last was built.

| rule | why not |
| --- | --- |
| Leave alone what a row doesn't give | It mends defaults. A cell that says 500 GB on Monday and on Friday still undoes Wednesday's 1,000 |
| A command always holds over a list | The list could never change that site again, and `aps add` always gives a position |
| Refuse a list that differs from a command | Each later list fails until someone copies the command into a file that may be another team's export |
| Compare with the last file, on the operator's machine | The next operator doesn't have it |
| **The origin remembers what a list last said, and takes only what has changed** | Chosen. It is a merge against the common ancestor, and both commands name what they leave |

`city.json` has a usual disk and backhaul, and an import writes the reference's there if it was given none. So the reference's never replace anything, and another value goes only to sites that still have the last one.

## What is left

The release before kept no such record. So the first list after an upgrade counts as changed in every cell that it fills, while the first load keeps every forecast that is set.
