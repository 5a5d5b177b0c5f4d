# A cell of two lines became a row

Found by an independent test of the operator's tools.

## How it showed

A list of tablets had a note with a line break and a comma. `credentials tokens --list` issued a token for the note's second line. `publish` and `aps add --list` refused such lists for a quote "that is never closed".

## Cause

Two lines that were each as wide as the header were never joined, lest a stray quote swallow rows. For a cell in the last column, that takes only the right number of commas in its second line.

## Fix

A well-formed row as wide as the header is split only if its closing quote can be an inch or ditto mark, and both lines have numbers in the same columns.

That guess still split a real cell that met all of it, and has since been deleted. Such lines are now refused like any others that read both ways, so a stray quote with an inch mark on the next line is too.
Always following RFC 4180 would instead drop rows without a word from a file with a stray quote, which the documents allow.

## The first fix swallowed rows

It joined all other such lines. An independent test of the fix lost a tablet, a title and a site to ditto marks in two rows running, and a trip to two stray quotes, with exit code 0.

Now two bare quotes in one column are ditto marks. The lines are one row only if a space follows each separator within the cell, as in prose, and none between the cells. Anything else is refused, with its line.

## Cost

A real cell whose lines are as wide as rows is refused if it has a separator with no space after it. Stray quotes still join rows if the next line is short, or is alone in having spaces after its separators. Rows of one line take the same path as before.

## Test

`TestACellWithLineBreaksIsOneCellWhateverItsCommas`, and `TestACellWhoseSecondLineLooksLikeARowIsNeverSplit`.
`TestStrayQuotesSwallowNoRow` shows the first fix's fault.
