package main

// These mutants remove the rules of a copy.
var _ = registerMutants([]mutant{
	{name: "apply-beyond-requested-chunk", edits: []edit{{
		"dataplane/replica/replica.go", "limit = min(limit, attempt.firstIndex)", "",
	}}},
	{name: "unverified-extent", test: "TestDamagedExtentIsNotInstalled", testPackage: "dataplane/replica", edits: []edit{{
		fetcherPath, "case err != nil:", "case err != nil && false:",
	}}},
})
