package main

// These mutants weaken the treatment of resent requests, of users' values and of credential files.
var _ = registerMutants([]mutant{
	{name: "read-only-call-commits", focus: "resend", edits: []edit{
		{activationPath + "call.go", "added.isReadOnly = request.ReadOnly || body.ReadOnly", "added.isReadOnly = false"},
	}},
	{name: "effect-loses-metadata", focus: "resend", edits: []edit{
		{activationPath + "call_options.go", "filterMetadata(t.metadata)", "filterMetadata(nil)"},
	}},
	{name: "metadata-is-hashed", focus: "resend", edits: []edit{
		{activationPath + "call.go", "RequireExisting: body.RequireExisting}", "RequireExisting: body.RequireExisting, Metadata: body.Metadata}"},
	}},
	{name: "require-existing-creates-workflow", testPackage: workflowTests, test: "TestRequireExistingIsEvaluatedInCallOrder", edits: []edit{
		{activationPath + "call.go", "first.options.requiresWorkflow && !q.workflow.isCreated()", "false"},
	}},
	{name: "operator-change-ignores-request-id", testPackage: workflowTests, test: "TestRepeatedCancelSparesLaterWorkflow", edits: []edit{
		{maintenancePath + "operator.go", "RequestID: body.GetRequestId()", `RequestID: ""`},
	}},
	{name: "distant-timer-is-accepted", testPackage: workflowTests, test: "TestDistantTimerFailsItsStep", edits: []edit{
		{activationPath + "timer.go", "dueTime > max(clocks.Time, w.Partition.GetTimerTime())+clustertime.ConvertDuration(record.MaxDelay)", "clustertime.ConvertDuration(0) > 0"},
	}},
	{name: "resent-refusal-is-not-applied", testPackage: "rpc/gateway", test: "TestHTTPRequests", edits: []edit{
		{"rpc/gateway/resend.go", "coversEveryDelivery(getCallState(ctx), request, failure) {", "request != nil {"},
	}},
	{name: "unreadable-tokens-file-keeps-tokens", testPackage: "rpc/security", test: "TestEditedTokensFileRevokes", edits: []edit{
		{"rpc/security/reload.go", `addWarning("All tokens are refused", err)`, `addWarning("All tokens are refused", err); next.tokens = previous.tokens`},
	}},
	{name: "unreadable-ca-file-keeps-authorities", testPackage: "rpc/security", test: "TestEditedAuthoritiesFileRevokes", edits: []edit{
		{"rpc/security/reload.go", "next.authorities = makePool(authorities)", "next.authorities = makePool(authorities); if err != nil { next.authorities = previous.authorities }"},
	}},
	{name: "unknown-state-fields-are-dropped", testPackage: "../workflow/internal/codec", test: "TestUnknownAndUnchangedFieldsKeepStoredBytes", edits: []edit{
		{"../workflow/internal/codec/state.go", "if s.stored == nil {", "if true {"},
	}},
	{name: "nested-unknown-field-is-lost", testPackage: "../workflow/internal/codec", test: "TestLossOfNestedUnknownFieldFailsStep", edits: []edit{
		{"../workflow/internal/codec/state.go", "s.checkReplacedFields(replaced, before); err != nil", "s.checkReplacedFields(replaced, before); false"},
	}},
})
