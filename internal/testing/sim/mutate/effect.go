package main

const (
	causePath      = "dataplane/activation/cause.go"
	deadLetterPath = "dataplane/activation/deadletter.go"
	restoreTest    = "TestRestoreRepeatsStoredKeysAndReusesNone"
	deadLetterTest = "TestEachKindOfUnhandledMessageBecomesDeadLetter"
)

var _ = registerMutants([]mutant{
	{name: "key-from-log-position", test: restoreTest, edits: []edit{{causePath, "if effect.IdempotencyKey == nil {", "if true {"}}},
	{name: "stored-cause-ignored", test: restoreTest, edits: []edit{{causePath, "case step.call != nil:", "case true:"}}},
	{name: "message-cause-redrawn", test: restoreTest, edits: []edit{
		{causePath, `s.beginDigest("message").addBytes(stepCause)`, `s.beginDigest("message").addBytes(s.drawRandomCause())`},
	}},
	{name: "equal-effects-share-key", test: "TestKeysAndCausesFollowTheStorageFormat", testPackage: "dataplane/activation", edits: []edit{
		{causePath, "c[content]++", ""},
	}},
	{name: "inbox-discarded", test: deadLetterTest, testPackage: "dataplane/activation", edits: []edit{
		{deadLetterPath, "next.inboxBase += next.inboxTail", ""},
	}},
	{name: "dead-letters-deleted-with-state", test: deadLetterTest, testPackage: "dataplane/activation", edits: []edit{
		{"dataplane/activation/invocation.go", "control{status: statusRunning, deadLetterState: next.deadLetterState}", "initialControl"},
	}},
	{name: "live-message-deleted-as-dead-letter", test: deadLetterTest, testPackage: "dataplane/activation", edits: []edit{
		{deadLetterPath, " && bytes.Compare(key, candidate.End) < 0", ""},
	}},
})
