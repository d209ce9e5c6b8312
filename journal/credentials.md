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

## Files that cannot be read

Release 0.1.0 reloaded all four files together and kept the previous set after any error. Commenting a token out, removing
the file, or saving it as UTF-16 therefore revoked nothing, and a half-replaced key blocked every revocation.

| File | Option | Assessment |
|---|---|---|
| Tokens | refuse all after any error | A typo in one record stops every application |
| | skip every line that does not parse | The records between `/*` and `*/` stay valid |
| | a bad record costs its token, other text costs all (chosen) | |
| CA | trust nobody | The process leaves the cluster, and cannot report why |
| | keep the previous authorities | The CA that the edit removed stays trusted |
| | keep only the issuer of the own certificate (chosen) | Removing that issuer with a broken file has no effect, but the status shows it |

Failing closed makes an editor's truncate-then-write dangerous, because a refused worker exits. A change is therefore read
again after 100 ms. Only accepted connections were checked again; a client stayed with servers whose CA it had removed.
Dialled connections now have the same check.

The first version removed every line that starts with `//` from a CA file. That is also valid base64, so about one new CA in
500 was refused, which showed as a random failure of a transport test. A test now parses 20,000 random certificates.
