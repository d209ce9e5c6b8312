package effects_test

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
)

// requireDeadLetters requires that the dead letters of an account are the charges of expected, which is sorted.
func requireDeadLetters(t *testing.T, f *account.Fixture, accountID string, expected ...int64) {
	t.Helper()
	description := f.DescribeAccount(accountID)
	var amounts []int64
	for _, letter := range description.DeadLetters {
		var command account.Command
		testutil.RequireNoError(t, json.Unmarshal(letter.Input, &command))
		amounts = append(amounts, command.Cents)
	}
	slices.Sort(amounts)
	if !slices.Equal(amounts, expected) || description.DeadLetterCount != uint64(len(expected)) {
		t.Fatalf("account %q has dead letters for %v cents, expected %v: {%v}", accountID, amounts, expected, description)
	}
}

func TestMessagesOfCompletedWorkflowBecomeDeadLetters(t *testing.T) {
	t.Parallel()
	f := account.Start(t, harness.Options{})
	f.StopWorker()
	f.SendCommand("account", 0, account.Command{Complete: true})
	f.SendCommand("account", 0, account.Command{Cents: 1})
	f.SendCommand("account", time.Hour, account.Command{Cents: 2})
	f.StartWorker()
	f.WaitForAccount("account", "has completed", func(description *keelsonv1.DescribeResponse) bool {
		return description.Status == keelsonv1.WorkflowStatus_WORKFLOW_STATUS_COMPLETED
	})
	f.CallAccount("sender", "", account.Command{Cents: 3, Receiver: "account"})
	f.WaitForAccount("sender", "has sent its message", func(description *keelsonv1.DescribeResponse) bool {
		return description.UndeliveredEffectCount == 0
	})
	f.Restart(f.ListNodes()...)
	requireDeadLetters(t, f, "account", 1, 2, 3)

	output, err := f.RunCommand(t.Context(), "workflow", "describe", account.TypeName, "account", "--timeout", account.Timeout.String())
	testutil.RequireNoError(t, err)
	letters := f.DescribeAccount("account").DeadLetters
	for _, letter := range letters {
		if !strings.Contains(output, letter.Id) || !strings.Contains(output, string(letter.Input)) {
			t.Fatalf("`workflow describe` does not show the dead letter {%v}:\n%s", letter, output)
		}
	}
	_, err = f.RunCommand(t.Context(), "workflow", "delete-dead-letters", account.TypeName, "account", letters[0].Id, letters[2].Id,
		"--yes", "--timeout", account.Timeout.String())
	testutil.RequireNoError(t, err)
	requireDeadLetters(t, f, "account", 2)
}

func TestOperatorsCommandsKeepMessagesAsDeadLetters(t *testing.T) {
	t.Parallel()
	f := account.Start(t, harness.Options{})
	f.SendCommand("account", 0, account.Command{Cents: 1, Fail: true})
	f.WaitForAccount("account", "has a failure", func(description *keelsonv1.DescribeResponse) bool { return description.FailureCount > 0 })
	_, err := f.Client.RetryWorkflow(t.Context(), &keelsonv1.RetryRequest{Type: account.TypeName, Id: "account", SkipMessage: true})
	testutil.RequireNoError(t, err)
	f.StopWorker()
	f.SendCommand("account", 0, account.Command{Cents: 2})
	f.SendCommand("account", time.Millisecond, account.Command{Cents: 3})
	_, err = f.Client.CancelWorkflow(t.Context(), &keelsonv1.CancelRequest{Type: account.TypeName, Id: "account", Delete: true})
	testutil.RequireNoError(t, err)
	requireDeadLetters(t, f, "account", 1, 2, 3)

	// The next message creates the workflow again, which neither runs nor overwrites the dead letters.
	f.SendCommand("account", 0, account.Command{Cents: 100})
	f.SendCommand("account", time.Millisecond, account.Command{Cents: 200})
	f.StartWorker()
	f.WaitForKey(100)
	f.WaitForKey(200)
	testutil.RequireValue(t, "the billed cents", f.CallAccount("account", "", account.Command{}).BilledCents, 300)
	requireDeadLetters(t, f, "account", 1, 2, 3)

	_, err = f.Client.DeleteDeadLetters(t.Context(), &keelsonv1.DeleteDeadLettersRequest{
		Type: account.TypeName, Id: "account", DeadLetterIds: []string{f.DescribeAccount("account").DeadLetters[0].Id, "69ff"},
	})
	testutil.RequireValue(t, "the refusal of an unknown ID", errors.Is(err, client.ErrConditionFailed), true)
	requireDeadLetters(t, f, "account", 1, 2, 3)
}
