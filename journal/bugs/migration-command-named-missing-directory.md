# The manual's migration command converted nothing on most machines

**Found by** an independent test of upgrades, on a machine without a manager member.

**Cause.** `keelson-migrate` checks all its directories before it changes one, and the manual named the manager's directory for every machine.

**Fix.** The manual has a command for each kind of machine. Skipping a missing directory would hide a wrong path or a volume that is not mounted.

**Test.** None: the tool is unchanged. The script that showed the bug passes the old command, so it still fails.
