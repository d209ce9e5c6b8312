package main

const readAheadPath = "dataplane/replica/readahead.go"

var _ = registerMutants([]mutant{
	{name: "no-read-ahead", test: "TestCopyReadsAhead", edits: []edit{{
		readAheadPath, "last.successor != nil && ", "false && ",
	}}},
	{name: "apply-up-to-read-ahead", edits: []edit{{
		"dataplane/replica/replica.go", "limit = min(limit, attempt.firstIndex)",
		"if !attempt.isReadAhead { limit = min(limit, attempt.firstIndex) }",
	}}},
	{name: "read-ahead-leaves-gap", test: "TestStaleAnnouncementLeavesNoGapInCopy", edits: []edit{{
		readAheadPath, " || !bytes.Equal(f.readAhead[0].target.Start, endKey)", "",
	}}},
	{name: "delayed-source-first", test: "TestSourceThatAsksForDelayIsRelieved", testPackage: "dataplane/replica", edits: []edit{{
		fetcherPath, "case r.fetcher.delayedUntil[source.Node] > h.now:", "case false:",
	}}},
})
