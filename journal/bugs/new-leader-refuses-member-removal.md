# `manager remove` called a healthy member unreachable

**Found by** `TestAllMembersAreReplaced`, in one full CI run.

**Cause.** A leader that is to be removed transfers its leadership. A follower hears only from its leader, so the successor, elected by three of four, had no
recent message of the fourth member, and refused the removal.

**Fix.** In its first second, a leader waits for a member that it has not heard. That second is the only cost.

**Test.** `TestNewLeaderAwaitsSilentMemberBeforeItRefusesRemoval` fails without the fix.
