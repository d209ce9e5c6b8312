# Restarts postponed scheduled backups without a warning

## Symptom

An independent test of clocks restarted the nodes every 20 hours under a daily schedule, while partition 0 had no writes. In 100 hours there was no backup and no warning.

## Cause

The schedule and its warning counted only the age of partition 0, which omits the outage and the idle time before a restart.

## Fix

From cluster version 6 on, the control record stores by how much the age lags the cluster's time. A coordinator that finds a larger lag moves the due age and the warning forward by the difference.

## Cost

One more commit in partition 0 when the lag has changed by a second. A wrong step forward starts one backup early, and may warn until that is complete.

## Test

`TestScheduleCountsTimeThatAgeOmits`.
