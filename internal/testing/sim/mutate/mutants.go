package main

// mutant removes one rule from the production logic.
type mutant struct {
	name  string
	edits []edit
	// test, if it is not empty, names the test that must fail. Otherwise a seed must.
	test string
	// testPackage is the directory of test under internal/, if that is not testing/sim.
	testPackage string
	// focus is the -focus flag of the seeds: the fault families that expose the mutant.
	focus string
}

// edit replaces the only occurrence of original in a file under internal/.
type edit struct{ path, original, replacement string }

// mutants is in the order of the file names.
var mutants []mutant

// registerMutants adds the mutants of one file.
func registerMutants(added []mutant) struct{} {
	mutants = append(mutants, added...)
	return struct{}{}
}
