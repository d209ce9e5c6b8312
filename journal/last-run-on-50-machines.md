# The last build of 0.6.0 on 50 machines

## Question

[The earlier run](half-broken-machines-at-scale.md) had an early witness. Reads now need no commit of the manager, a promotion needs a new number after a restart, and the leader's transfers have changed.
Does the last build keep every answer right, and fail no call through a lost rack with the leader, an upgrade and a repair? One machine has neither real round trips nor hosts that steal CPU time.
