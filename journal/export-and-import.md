# Table scans, export and import

A table could be read only one known partition key at a time, so its data could not be listed or taken out.

## Segments and tokens

| Option | Why not, or why |
|---|---|
| A segment is a partition, and a token starts with its index, as in the list of workflows | Users would store values that a split of partitions invalidates, and the parallelism would be the table's, not the reader's |
| A cursor on the primary, with a pinned snapshot | It is lost in a failover, and a slow reader would pin files |
| **A segment is a range of hashes, and a token is the next storage key** | Chosen. No server holds state. The token has the table ID, so a scan cannot continue in a re-created table of the same name |

The price is that only a page is a snapshot. A backup is the consistent copy.

A page goes through the ordinary loads, and not through the snapshots of copies. That gave it admission by bytes and the tables' fairness without new code,
and the row cache admits no range that spans partition keys. A page ends after 512 KiB of rows of any kind, because a table of workflows may have gigabytes
between two items. 512 KiB is the allowance of a load's second round. It also ends with its partition, so pages can be empty.

## The file

Values are text when they are UTF-8, and base64 otherwise, so that `grep` and `jq` work on most exports. Versions are left out: an import cannot keep them.
A line without an expiry time never expires, even in a table with a default. The other reading would delete items that the source had kept.

Unknown fields are refused. With `sortKey` for `sort_key`, a lenient parser would write all items of a partition key over each other.

## Resuming

The checkpoint is a count of lines and a chained hash of their text, not a byte offset or a file time. The user can correct the invalid line, or save the
file with other line ends, and still continue; a change before the checkpoint is refused. It also works for a pipe. Lines after the checkpoint may be
written twice, which is harmless for puts as long as the writes of one key stay in order. Each write therefore waits for the previous one of its class of keys.
Skipping invalid lines into a second file was not built: an import that ends without an error should have every line.

## Measurements

One run each, on 32 cores that other work kept at a load of about 50, so the rates are lower bounds. `go test ./test/export -run RoundTripIsExact -v -items N`
has 3 nodes, 20 items a partition key and values of about 120 B. It compares a digest of the input with that of two exports.

| Items | Import | Export | Import of that export | Its export |
|--:|---|---|---|---|
| 1 million | 2.3 s, 55 MiB | 0.8 s, 62 MiB | 2.4 s, 47 MiB | 1.0 s, 56 MiB |
| 10 million | 25.1 s, 60 MiB | 8.6 s, 69 MiB | 21.6 s, 50 MiB | 8.6 s, 67 MiB |

On `keelson dev` with 300,000 partition keys of one item each:

| Interface | Time |
|---|--:|
| `import` | 1.7 s |
| `export`; with one segment | 0.34 s; 1.2 s |
| JSON over HTTP from Python, one segment | 3.0 s |
| gRPC from the TypeScript SDK, one segment | 2.8 s |
| `export` of an empty table of 40,000 partitions | 2.3 s |

Files with CRLF, a byte order mark, UTF-16, empty lines or no final line end import like clean ones. Lone carriage returns, a JSON array, comments and times that
are not RFC 3339 are refused with their line number.
