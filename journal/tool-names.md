# Names of the project's tools

## Problem

All workers that register a type or a sink share its work, in every table. `keelson verify --workflows 8` called the type
`shipment`, so an application's sink `billing` received the charges of all 8 workflows. `example-worker` took 27 of 50 real
charges. `keelson bench --workload tracking` wrote under an application's key `tracking-7` (`test/tools`).

## Options, on paper

| Option | Assessment |
|---|---|
| Confine the tools to a table | An application's worker serves all tables by default, and would still get the fake charges |
| Refuse to start beside another worker | Fails exactly while the application's worker is restarting |
| Names of their own (chosen) | Needs no coordination. Keys, types and sinks start with `keelson.` |

`verify` runs its own worker under a name for each run, so several machines can record at once and each sees its own
deliveries. The ledger is now always checked.

The workers of `keelson dev` must remain `shipment` and `billing`. A flag for that would be copied into other command lines,
and release 0.1.0 would refuse it after a rollback. The worker instead checks that its billing file is in a dev cluster's
directory and that its endpoint is that cluster's.
