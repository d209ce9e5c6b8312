# Half-broken machines and the witness on 50 machines

## Questions

1. Voters now count as working only by what their peers report. Do uniform load and overload replace a healthy voter on machines whose hosts steal CPU time? One machine cannot show that interference.
2. What does [the witness](witness.md) cost there: in the steady tail, when a rack dies with the manager's leader, and in a network split?
