package main

// These mutants remove the rules of a copy.
var _ = registerMutants([]mutant{
	{name: "apply-beyond-requested-chunk", edits: []edit{
		{"dataplane/replica/replica.go", ", r.data.GetApplyLimit())", ")"},
	}},
	{name: "unverified-extent", test: "TestDamagedExtentIsNotInstalled", testPackage: "dataplane/replica", edits: []edit{
		{"dataplane/transfer/fetcher.go", "case err != nil:", "case err != nil && false:"},
	}},
})
