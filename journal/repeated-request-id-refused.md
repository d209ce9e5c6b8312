# A repeated request ID was refused as a different request

An independent test of the backups repeated a `Cancel` on a table that was restored under another name. One of the clients repeated a
`Send` from another client, which encodes no delay as a delay of 0, and a `Cancel` with the table "default" instead of "". Each got
`invalid_argument`, which says that nothing was applied.

**Cause.** The stored hash covered the encoding: the presence of the delay, and the table's name in `Cancel`, `Retry` and `DeleteDeadLetters`.

**Fix.** After a mismatch, the primary also tries the hashes of the equivalent encodings, so stored records stay valid. From cluster version 4
on, the hash omits the table. Normalizing alone would have refused the retries of all requests from before the upgrade, and a primary of
0.3.0 would have refused identical retries during it. A `Send` with a request ID allocates a closure more.

A record from before version 4 still has its table's name, which a restored table does not know unless it was "default".

**Tests.** `TestRepeatedSendMayOmitZeroDelay` and `TestRepeatedCancelMayNameTableDifferently` fail without the fix.
`TestRepeatedCancelOfVersion3MayNameRestoredTable` is expected to fail. A record has only the hash, so a restore cannot compute it anew; a fix needs
every former name of the table.
