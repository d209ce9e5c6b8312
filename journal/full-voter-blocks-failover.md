# One full disk and one crash leave no primary (open)

An independent test of replication found it. A primary sends no entries to a full voter (`acceptsEntries`). After the
primary's crash, that voter must store all missed entries to acknowledge the ConfigChange; 60 MiB exceed its reserve.

No fix has been attempted. A RESET would let it vote without those entries, but discards its data while only one other
copy is up, so it needs the analysis of deletion-oracle.md. Refusing writes once the lag nears the reserve is safe, but
lets one full disk stop writes. `TestFailoverWithFullLaggingVoter` is expected to fail.
