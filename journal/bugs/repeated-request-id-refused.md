# A repeated request ID was refused as a different request

An independent test of the backups repeated a `Cancel` on a table that was restored under another name. One of the clients repeated a
`Send` from another client, which encodes no delay as a delay of 0, and a `Cancel` with the table "default" instead of "". Each got
`invalid_argument`, which says that nothing was applied.

**Cause.** The stored hash covered the encoding: the presence of the delay, and the table's name in `Cancel`, `Retry` and `DeleteDeadLetters`.

**Fix.** After a mismatch, the primary also tries the hashes of the equivalent encodings, so stored records stay valid. From cluster version 4
on, the hash omits the table. Normalizing alone would have refused the retries of all requests from before the upgrade, and a primary of
0.3.0 would have refused identical retries during it. A `Send` with a request ID allocates a closure more.

A record from before version 4 still has its table's name, and only as a hash, so a restore cannot compute it anew. A restore at version 4 therefore stores that name in the
table's origin. Release 0.3.0 exits on such an unknown field, and the backup of a restored table can have records under several names. In those two cases the primary cannot tell
a repetition from a reuse, and reports an unknown outcome instead of "not applied". Such records expire after 24 hours.

**Tests.** `TestRepeatedSendMayOmitZeroDelay`, `TestRepeatedCancelMayNameTableDifferently` and `TestRepeatedCancelOfVersion3MayNameRestoredTable` fail without the fix.
