# A verified backup was unrestorable after 159 generations of restores

## Symptom

An independent test of the backup commands found that the 160th restore in a chain failed at a new URL, with the advice to
delete claims that did not exist. 158 trial restores and one real one have the same result.

## Cause

Each restore skips three blocks of 64 epochs above its backup, as room for forced recoveries of the original. There are 480
blocks.

## Fix

A backup that leaves no room for blocks is restored with the next single epoch. Its versions are still above all that the
original and earlier restores issue without a later forced recovery. When not even one epoch is left, `backup create` and
`backup verify` fail, and name export and import.

## Cost and limits

The chain ends after 222 restores at one URL. Some limit must exist, since versions have 64 bits and each generation must
exceed the last. A failure of `backup create` at least comes while the table exists. Trial restores can still use up a URL's
claims, and then the advice is right.

## Tests

`TestEveryAcceptedGenerationOfRestoresIsRestorable`. `TestRestoresClaimDisjointVersions` required the very refusal that was
the bug; it now requires it when the claims are used up.

## Rejected options and wrong guesses

Taking bits from the log index would allow far more generations, but changes the version of every write and what the released
code derives from it.
