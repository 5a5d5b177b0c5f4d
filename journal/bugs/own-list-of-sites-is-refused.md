# The import refused a list that the report had written

Found by an independent test of the operator's tools.

## How it showed

`report --aps-out` wrote a disk of 476.941 GB, which `import --aps` called ambiguous.

## Cause

The import had since learnt to refuse three decimals beside whole numbers, and the writer had not.

## Fix

Such an amount is written with a fourth decimal.

## Cost

None.

## Test

`TestAListThatWeWroteCanBeReadAgain`
