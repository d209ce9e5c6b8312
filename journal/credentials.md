# Where grants are stored

## Problem

Every port must authorize a caller, also while the manager is down or being rebuilt, and a client's credential must never
be able to send a peer's message.

## Options considered (on paper)

| Option | Assessment |
|---|---|
| Users and grants in the manager's state | Central revocation, but nodes need a cache for manager outages, and a rebuild of the manager would lose the grants that authorize the rebuild. |
| Signed tokens (JWT) | No file to distribute, but no revocation before expiry, and one more key and library. |
| Grants in the certificate's organizational units, and a file of token digests (chosen) | No dependency at run time, and any CA can issue them. A token is revoked by deleting its line. A certificate cannot be revoked alone. |

## Details that matter

- The transport enforces frame types. The role in the `Hello` is checked against the credential once, and then selects the
  allowed frame types and sizes, so no handler has to remember the check.
- A request is authorized against the table of its partition. The table name in its body is the caller's own claim.
- The first rule for workflow invocations went by the method's name prefix, which would have let a writer call the
  node-to-node method `Transfer`. It is now a list of the public methods, and every other method needs the role `node`.
- Connections last for days, so checking a credential only in the handshake would make expiry and revocation ineffective.
  Open connections are checked again every 5 s.
- Files are checked when they are used, not by a watcher, so an idle process does nothing for them.
- A change was first detected by size and modification time. A test then failed once: it replaced a key with one of the same
  size, written in the same tick of the kernel's clock. The check now compares digests of the content.
- With `tls.Config.Certificates`, Go omits a certificate that the server's CA did not issue, and the error would say that
  none was given. `GetClientCertificate` sends it, and the error names the unknown authority.
- Connect's JSON codec discards unknown fields, so a misspelled `conditions` would have been an unconditional write. The
  gateway refuses them.
