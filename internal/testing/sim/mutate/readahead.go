package main

const readAheadPath = "dataplane/transfer/readahead.go"

var _ = registerMutants([]mutant{
	{name: "no-read-ahead", test: "TestCopyReadsAhead", edits: []edit{{
		readAheadPath, "last.successor != nil && ", "false && ",
	}}},
	{name: "apply-up-to-read-ahead", edits: []edit{
		{"dataplane/transfer/data.go", "attempt != nil && attempt.isCopy {", "attempt != nil && attempt.isCopy && !attempt.isReadAhead {"},
	}},
	{name: "read-ahead-leaves-gap", test: "TestStaleAnnouncementLeavesNoGapInCopy", edits: []edit{
		{"dataplane/transfer/readahead.go", " || !bytes.Equal(", " || false && !bytes.Equal("},
	}},
	{name: "delayed-source-first", test: "TestSourceThatAsksForDelayIsRelieved", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/transfer/fetcher.go", "case d.fetcher.delayedUntil[source.Node] > h.now:", "case false:"},
	}},
})
