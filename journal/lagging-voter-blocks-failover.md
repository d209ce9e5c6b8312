# A lagging voter delays or blocks a failover (open)

Both cases are limits in docs/guarantees.md. No fix has been attempted, and both tests are expected to fail.

- A voter that the quorum needs must sync every missed entry before the ConfigChange commits, which can exceed 30 s:
  `TestFailoverWithSlowLaggingVoter`.
- A voter that has lost its applied data (`startRebuild`) has no source if the other running voter is behind its
  retained log. A fix must recover the data from the voter's own files: `TestFailoverWithRebuildingAndLaggingVoters`.
