# A restored manager promoted a second primary under one number

**Found by** the simulator's `snapshot` family. A primary wrote its first entry and reached no other voter. The manager was restored to before that failover, issued the same number again, and promoted the voter that had not promised it yet.
Two logs then had different entries under one number and index, which log matching cannot detect.

**Cause.** Only the primary had to be the first process to promise its number. The other voters of the quorum counted although their earlier processes had promised it.

**Fix.** The whole quorum must be. Otherwise the leader takes the next number. Any two quorums share a voter, so two managers cannot both own a number.

**Built and removed:** the leader's random ID in each Seal, for a shared voter that has kept running. No schedule needed it. The Seal's header gives that voter high-water marks of the members' logs.
A restored member that reached the voter stopped. With three members, one that was cut from it elected no leader within 30 s. That is an observation of three schedules, and no proof.

**Cost.** A failover takes one more commit of the manager and one more round of Seal if a needed voter restarts between the proposal and its Seal. No message or format has changed.

**Test.** `TestManagerThatIsRestoredAlonePromotesNoSecondPrimary`, which was expected to fail, and the mutant `earlier-promise-counts`. It has not been shown on real processes.
