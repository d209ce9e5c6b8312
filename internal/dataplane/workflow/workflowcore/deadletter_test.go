package workflowcore

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// listDeadLetterPages returns all dead letters of the workflow "a".
func (f *fixture) listDeadLetterPages() (letters []*keelsonv1.DeadLetter, pageCount int) {
	f.Helper()
	for request := (&keelsonv1.DescribeRequest{Type: testType, Id: "a"}); ; pageCount++ {
		page := &keelsonv1.DescribeResponse{}
		f.queryMethod(MethodDescribe, request, page)
		if len(page.DeadLetters) == 0 {
			testutil.RequireValue(f, "the number of dead letters", page.DeadLetterCount, uint64(len(letters)))
			return letters, pageCount
		}
		letters = append(letters, page.DeadLetters...)
		request.AfterDeadLetterId = letters[len(letters)-1].Id
	}
}

func (f *fixture) expectDeadLetters(expected string) {
	f.Helper()
	letters, _ := f.listDeadLetterPages()
	var inputs []string
	for _, letter := range letters {
		inputs = append(inputs, string(letter.Input))
	}
	testutil.RequireValue(f, "the dead letters", strings.Join(inputs, " "), expected)
}

func (f *fixture) sendDelayed(input string, delay time.Duration) {
	request := makeSend("a", input)
	request.Send.Delay = durationpb.New(delay)
	f.expectCode(f.submitRequest(request), wire.Code_CODE_OK)
}

func (f *fixture) deleteDeadLetters(letterIDs ...string) *reply {
	return f.invokeMethod(MethodDeleteDeadLetters, &keelsonv1.DeleteDeadLettersRequest{Type: testType, Id: "a", DeadLetterIds: letterIDs})
}

func TestFullInboxBecomesDeadLettersUntilTheyAreDeleted(t *testing.T) {
	f := newFixture(t)
	for index := range record.MaxInboxMessages {
		f.submitRequest(makeSend("a", strconv.Itoa(index)))
	}
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a", Delete: true}), wire.Code_CODE_OK)
	letters, _ := f.listDeadLetterPages()
	testutil.RequireEqual(t, len(letters), record.MaxInboxMessages)
	var letterIDs []string
	for index, letter := range letters {
		testutil.RequireEqual(t, string(letter.Input), strconv.Itoa(index))
		letterIDs = append(letterIDs, letter.Id)
	}
	for page := range slices.Chunk(letterIDs, record.MaxDescribedEntries) {
		f.expectCode(f.deleteDeadLetters(page...), wire.Code_CODE_OK)
	}
	testutil.RequireValue(f, "the stored kinds", f.listKinds(), "")
}

func TestLargeDeadLettersArePaged(t *testing.T) {
	f := newFixture(t)
	for range 4 {
		f.submitRequest(makeSend("a", strings.Repeat("x", record.MaxDescribedInputBytes/2)))
	}
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a"}), wire.Code_CODE_OK)
	letters, pageCount := f.listDeadLetterPages()
	testutil.RequireEqual(t, fmt.Sprint(len(letters), pageCount), "4 2")
}

func TestEachKindOfUnhandledMessageBecomesDeadLetter(t *testing.T) {
	f := newFixture(t)
	f.addWorker(1)
	f.submitRequest(makeSend("a", "skipped"))
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Error: "failure"})
	f.expectCode(f.invokeMethod(MethodRetry, &keelsonv1.RetryRequest{Type: testType, Id: "a", SkipMessage: true}), wire.Code_CODE_OK)
	f.setTimer("a", time.Hour, true)
	f.sendDelayed("completing", time.Second)
	f.sendDelayed("due", time.Second)
	f.sendDelayed("delayed", time.Hour)
	completing := f.expectTaskAfter(time.Second)
	f.submitRequest(makeSend("a", "inbox"))
	f.finishTask(completing, &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_COMPLETE})
	transfer := &wire.TransferRequest{
		Type: testType, Id: "a", SenderType: testType, SenderId: "b", TableId: 1,
		Messages: []*wire.StoredMessage{{Method: "method", Payload: []byte("transfer"), Version: 1}},
	}
	for range 2 {
		f.expectCode(f.invokeMethod(MethodTransfer, transfer), wire.Code_CODE_OK)
	}
	const expected = "inbox due delayed skipped transfer"
	f.expectDeadLetters(expected)

	// A workflow that is created again neither runs nor overwrites them.
	f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a", Delete: true}), wire.Code_CODE_OK)
	f.failOver(false)
	f.sendDelayed("new delayed", 2*time.Hour)
	f.submitRequest(makeSend("a", "new"))
	letters, _ := f.listDeadLetterPages()
	liveID := strings.TrimSuffix(letters[0].Id, "0") + "1"
	f.expectCode(f.deleteDeadLetters(letters[0].Id, liveID), wire.Code_CODE_FAILED_PRECONDITION)
	f.expectCode(f.deleteDeadLetters("not hexadecimal"), wire.Code_CODE_INVALID_ARGUMENT)
	f.finishTask(f.takeTask(), &keelsonv1.TaskResult{Disposition: keelsonv1.Disposition_DISPOSITION_DELETE})
	testutil.RequireEqual(t, string(f.expectTaskAfter(2*time.Hour).Input), "new delayed")
	f.expectDeadLetters(expected)
	f.expectCode(f.deleteDeadLetters(letters[1].Id, letters[1].Id, letters[4].Id), wire.Code_CODE_OK)
	f.expectDeadLetters("inbox delayed skipped")
}

func TestResentDeletionKeepsLaterDeadLetter(t *testing.T) {
	f := newFixture(t)
	addDeadLetter := func(input string) {
		f.advanceTime(time.Millisecond)
		f.submitRequest(makeSend("a", input))
		f.expectCode(f.invokeMethod(MethodCancel, &keelsonv1.CancelRequest{Type: testType, Id: "a", Delete: true}), wire.Code_CODE_OK)
	}
	addDeadLetter("first")
	letters, _ := f.listDeadLetterPages()
	f.expectCode(f.deleteDeadLetters(letters[0].Id), wire.Code_CODE_OK)
	addDeadLetter("second")
	f.expectCode(f.deleteDeadLetters(letters[0].Id), wire.Code_CODE_FAILED_PRECONDITION)
	f.expectDeadLetters("second")
}
