package main

const (
	causePath      = recordPath + "cause.go"
	deadLetterPath = recordPath + "deadletter.go"
	restoreTest    = "TestRestoreRepeatsStoredKeysAndReusesNone"
	deadLetterTest = "TestEachKindOfUnhandledMessageBecomesDeadLetter"
)

var _ = registerMutants([]mutant{
	{name: "key-from-log-position", test: restoreTest, edits: []edit{{causePath, "if effect.IdempotencyKey == nil {", "if true {"}}},
	{name: "stored-cause-ignored", test: restoreTest, edits: []edit{{
		activationPath + "step.go", "case t.call != nil:\n\t\treturn t.instance", "case true:\nreturn t.instance",
	}}},
	{name: "message-cause-redrawn", test: restoreTest, edits: []edit{
		{causePath, `beginDigest("message").addBytes(stepCause)`, `beginDigest("message").addBytes(w.Partition.DrawCause())`},
	}},
	{name: "equal-effects-share-key", test: "TestKeysAndCausesFollowTheStorageFormat", testPackage: workflowTests, edits: []edit{
		{causePath, "c[content]++", ""},
	}},
	{name: "inbox-discarded", test: deadLetterTest, testPackage: workflowTests, edits: []edit{
		{deadLetterPath, "next.InboxBase += next.InboxTail", ""},
	}},
	{name: "dead-letters-deleted-with-state", test: deadLetterTest, testPackage: workflowTests, edits: []edit{
		{activationPath + "lifecycle.go", "DeadLetterState: next.DeadLetterState", ""},
	}},
	{name: "live-message-deleted-as-dead-letter", test: deadLetterTest, testPackage: workflowTests, edits: []edit{
		{deadLetterPath, " && bytes.Compare(key, candidate.End) < 0", ""},
	}},
})
