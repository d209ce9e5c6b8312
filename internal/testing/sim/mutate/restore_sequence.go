package main

var _ = registerMutants([]mutant{
	{name: "sender-sequence-without-number", test: "TestMessageOfRolledBackSenderIsNoRepetition", testPackage: workflowTests, edits: []edit{
		{recordPath + "sender_sequence.go", "s.number != 0 && other.number != 0 && order != 0", "order > 1"},
	}},
})
