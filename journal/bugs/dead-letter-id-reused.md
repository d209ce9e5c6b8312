# A repeated deletion removed a later dead letter

**Found by** a review, and reproduced by a unit test. A dead letter was deleted, its workflow was created and deleted again with another message, and the first deletion was resent without a request ID.
It removed the new dead letter.

**Cause.** The ID of a dead letter in the inbox was its position. Positions start again once the workflow has no control record.

**Fix.** From cluster version 4 on, such an ID begins with the message's time, which a deletion compares. An ID of an earlier release is still accepted. The other kinds contain a version.

**Test.** `TestResentDeletionKeepsLaterDeadLetter`.
