# The shipped image and the systemd unit prevented backups

## Symptom

An independent test of deployments ran nodes in the image's file system, and under the unit's mounts. The first could not reach S3 over HTTPS, and the second could write no directory.

## Cause

The image is `FROM scratch`, without root certificates. `ProtectSystem=strict` makes every path read-only that the unit does not name.

## Fix

The image copies the build stage's bundle, which adds about 200 KB. The unit can write `/mnt/backups`, and the manual says how to add a path.

## Limits

Neither Docker nor systemd ran. If a store's errors outlast the command's timeout, the command still reports only that timeout.

## Test

`TestDeploymentFilesPermitBackups` reads the two files.
