# `discard-lost` deleted the backup schedule without a warning

An independent test of the operator's commands damaged the control record of partition 0 on every replica, and discarded it. No further
backup ran, the status was clean, and `backup create` blamed a copy of the cluster. By reading, `--allow-empty` did the same.

An absent record meant that the table has no schedule and has made no backup.

A discard now writes a record that says that its predecessor was lost, from cluster version 4 on. The coordinator does so if a forced
recovery has started its partition empty. The status then warns until `backup schedule` or `backup unschedule`. The next backup
[is a full one](backups-fail-after-rollback.md). The warning also appears for a table that never had a schedule, since nothing records that.

A second copy of the schedule in the manager would let backups continue, but would put the encryption key into its log. A copy in
another partition fails for a table with one.

`TestLostScheduleIsReported` covers the empty recovery, and fails on `2d6563a`. `TestDiscardMarksBackupControlAsLost` covers the discard.
The first attempt looked for a fork at index 0, and that test showed that an empty recovery records no fork at all.
