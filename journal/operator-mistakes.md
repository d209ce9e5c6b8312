# Operator mistakes that stopped a cluster

Each of these was reproduced with ordinary commands, and each has a test on real processes or real certificates.

## A mistyped manager address

`manager add` only reserved a slot, and an empty slot counts in no quorum. The removal of a live member then left two voters, with a clean status.

| Option | Decision |
|---|---|
| `add` waits until the new member votes | A snapshot of a million partitions can outlast the call, and a timeout would leave the slot anyway |
| **`add` requires an answer from the address** | Chosen. The documented order already starts the member first |
| `remove` refuses to go below three voters | It would forbid shrinking a development cluster, and removing a dead member of three |
| **`remove` refuses a live voter while another member is unusable, unless one more failure is survivable** | Chosen. A learner that is catching up only delays the call |

The status also names an unreachable member, and a manager of two. A scripted simulation had added a member whose process was down; it now uses a running one.

## A renewed certificate

A reload installed any pair that parsed, and only warned if it was invalid. That was deliberate for one case: an operator must be able to distrust the authority
of the present certificate. The two cases are now apart. An unchanged certificate stays, with a warning. A new one must verify against the new authorities
and name the advertised host. A refused pair is checked again each second, because its validity may not have begun. Comparing its names with those of the
previous certificate was rejected, since it would forbid dropping a name. SIGHUP is ignored: the files are read every second anyway.

## Two members that wait for each other

With `--quorum-wait`, each of the last two members saw that the quorum needed it. Nodes already had the rule that nobody waits if all remaining voters are stopping.
Members now report that state too. The rule needs answers from a quorum, or the first poll, which has none, would always permit the exit.

## Two of three machines are lost

The way out was three runs of `manager rebuild`, each refused for one more flag, and a `force-recover` for each partition. `cluster recover` composes the existing
calls in the client, so the manager has no new procedure, and an interrupted run can be repeated. Its one rule is that a recovery may abandon only the nodes in `--lost`:
a node that is merely down must not lose its writes to a command about others. Before a rebuild, the dry run cannot list partitions, because no process knows them.
