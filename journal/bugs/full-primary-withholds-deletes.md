# A full primary withheld deletes from a full voter

**Found by** `TestDeletesFreeSpaceBesideItemsThatStay`, in a full CI run. All three disks were full, and one voter stayed at index 485 of 871, with all deleted items.

**Cause.** A full voter gets no entries while a quorum has space, and the primary counted itself towards that quorum whatever its own disk held. The third voter
noticed its full disk only after the last delete, so no acknowledgement told the primary. The first guess was [too small a reserve](reserve-too-small-after-burst.md), which was a separate bug.

**Fix.** `hasQuorumWithSpace` omits a full primary. It has no cost. [A lone full voter](deletes-miss-only-full-voter.md) still gets no deletes.

**Test.** `TestDeleteOfFullPrimaryReachesFullVoter` fails without the fix.
