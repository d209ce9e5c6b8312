# Three limits of credentials

A review of the documents listed them as bugs. Each was compared with the requirements, which say nothing about credentials, with the manuals of
0.2.0 and of today, and with the code. None breaks a promise, so no code changed.

| Limit | What is promised | What a change would take |
|---|---|---|
| A `node` credential is not bound to a name | That role may do everything. The Kubernetes steps give all servers one certificate, and the deployment guide gives `server-1` to both `node-1` and a manager member | A check of the name would stop both deployments. It would protect nothing alone: the role also acts as a manager member and forwards any client's call. That needs new roles |
| A certificate cannot be revoked alone | Tokens can be, and a certificate goes with its CA, without a restart (`TestEditedTokensFileRevokes`, `TestEditedAuthoritiesFileRevokes`, `TestClientLeavesServersOfRemovedAuthority`) | A revocation list, with a file, a flag and a command. That is a feature |
| A grant outlives its table | Grants follow the name, and 0.2.0 said so too | A grant would need the table's ID. It could not be issued before the table exists, and a restore under the same name would lock out every application |

The manual's cut had left two consequences out of the user's page: that a `node` credential is trusted completely, and that a grant applies to a later
table of the same name. The limits in docs/operations/security.md have both again.
