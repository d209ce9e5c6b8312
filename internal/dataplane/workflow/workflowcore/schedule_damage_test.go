package workflowcore

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/schedule"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// damagedPrimary fails each load that includes a single key with the text "damaged".
type damagedPrimary struct {
	partition.Primary
	hasDamagedMiss bool
}

func (p *damagedPrimary) TryGet(key []byte, summarize partition.Summarizer) (value []byte, found, isLoaded bool) {
	value, found, isLoaded = p.Primary.TryGet(key, summarize)
	if bytes.Contains(key, []byte("damaged")) {
		// The load has really succeeded, so another key has to cause the miss.
		for suffix := 0; isLoaded; suffix++ {
			_, _, isLoaded = p.Primary.TryGet(fmt.Append(bytes.Clone(key), suffix), nil)
		}
		p.hasDamagedMiss = true
		return nil, false, false
	}
	return value, found, isLoaded
}

func (p *damagedPrimary) LoadMisses(done partition.LoadCompletion) {
	isDamaged := p.hasDamagedMiss
	p.hasDamagedMiss = false
	p.Primary.LoadMisses(func(err *partition.LoadError) {
		if isDamaged && err == nil {
			err = &partition.LoadError{Code: wire.Code_CODE_UNAVAILABLE, Message: "the key range is damaged"}
		}
		done(err)
	})
}

func TestDamagedWorkflowsDelayNoOther(t *testing.T) {
	const damagedCount = 2*schedule.MaxStartedEntries + 1
	for _, delay := range []time.Duration{0, time.Second} {
		f := newFixture(t)
		for index := range damagedCount + 1 {
			request := makeSend(fmt.Sprint("damaged-", 100+index), "")
			if request.Send.Delay = durationpb.New(delay); index == damagedCount {
				request.Send.Id = "intact-workflow"
			}
			f.expectCode(f.submitRequest(request), wire.Code_CODE_OK)
		}
		state := f.getRecords()
		state.Primary = &damagedPrimary{Primary: f.primary}
		f.addWorker(1)
		f.advanceTime(delay + 10*time.Millisecond)
		sent := f.takeTask()
		testutil.RequireValue(t, "the workflow ID", sent.WorkflowId, "intact-workflow")
		f.finishTask(sent, makeState("1"))
		f.advanceTime(5 * time.Second)

		state.Primary = f.primary
		f.advanceTime(time.Second)
		for tasks := f.takeTasks(); len(tasks) > 0; tasks = f.takeTasks() {
			for _, repaired := range tasks {
				f.finishTask(repaired, makeState("1"))
			}
		}
		testutil.RequireValue(t, "the step count after the repair", f.service.GetStats().Steps, damagedCount+1)
		f.advanceTime(time.Minute)
		f.expectIdle()
	}
}
