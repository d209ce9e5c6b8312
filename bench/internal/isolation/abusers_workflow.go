package isolation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/workflow"
)

const (
	abuserType  = "abuser"
	hangingSink = "hanging"
)

// counterStep is a step of abuserType, whose state counts its steps.
type counterStep = workflow.Step[int]

var (
	// runMethod runs the abuser's handler, and countMethod only counts the step.
	runMethod   = workflow.NewMethod[[]byte, struct{}](abuserType, "run")
	countMethod = workflow.NewMethod[[]byte, struct{}](abuserType, "count")
)

func runWorker(ctx context.Context, worker *workflow.Worker, handler func(*counterStep) error) error {
	definition := workflow.NewType[int](abuserType)
	workflow.Handle(definition, runMethod, func(step *counterStep, _ []byte) (struct{}, error) {
		step.State++
		return struct{}{}, handler(step)
	})
	workflow.Handle(definition, countMethod, func(step *counterStep, _ []byte) (struct{}, error) {
		step.State++
		return struct{}{}, nil
	})
	worker.Register(definition)
	worker.RegisterSink(hangingSink, func(context.Context, workflow.Effect) error {
		<-ctx.Done()
		return ctx.Err()
	})
	return worker.Run(ctx)
}

func (a *abuse) startWorker(handler func(*counterStep) error) {
	go func() {
		fmt.Fprintln(os.Stderr, "the abuser's worker has ended:", runWorker(a.ctx, newWorker(a.table, a.endpoints), handler))
		os.Exit(1)
	}()
}

// callHandler starts a worker with handler, and callers of workflowCount workflows.
func (a *abuse) callHandler(callerCount, workflowCount int, input []byte, handler func(*counterStep) error) error {
	a.startWorker(handler)
	return a.startCallers(callerCount, func(store *client.Client, sequence int) error {
		return getError(runMethod.Call(a.ctx, store, formatKey(sequence%workflowCount), input))
	})
}

func (a *abuse) callWorkflows() error {
	return a.callHandler(floodCallerCount, 100_000, nil, func(*counterStep) error { return nil })
}

func makeSlowHandler(duration time.Duration) func(*counterStep) error {
	return func(step *counterStep) error {
		wait.Sleep(step.GetContext(), duration)
		return nil
	}
}

func (a *abuse) callSlowHandlers() error {
	return a.callHandler(400, 100_000, makeValue(1_000_000), makeSlowHandler(2*time.Second))
}

func (a *abuse) callFromHandlers() error {
	input := makeValue(100_000)
	return a.callHandler(floodCallerCount, 100_000, input, func(step *counterStep) error {
		return getError(countMethod.Call(step.GetContext(), a.clients[0], "inner-"+step.GetWorkflowID(), input))
	})
}

func (a *abuse) sendSwappedMessages() error {
	return a.startCallers(256, func(store *client.Client, sequence int) error {
		return countMethod.ForType(formatKey(sequence)).Send(a.ctx, store, abuserType, nil)
	})
}

func (a *abuse) sendLargeMessages() error {
	input := makeValue(150_000)
	a.startWorker(makeSlowHandler(500 * time.Millisecond))
	return a.sendOnce(2000, input)
}

// sendOnce sends one message to each of workflowCount workflows.
func (a *abuse) sendOnce(workflowCount int, input []byte) error {
	return a.startCallers(64, func(store *client.Client, sequence int) error {
		if sequence > workflowCount {
			<-a.ctx.Done()
		}
		return runMethod.Send(a.ctx, store, formatKey(sequence), input)
	})
}

func (a *abuse) sendToOneReceiver() error {
	return a.callHandler(256, 100_000, nil, func(step *counterStep) error {
		step.Send("receiver", countMethod.With(nil))
		return nil
	})
}

func (a *abuse) startMessageLoops() error {
	const workflowCount = 10_000
	a.startWorker(func(step *counterStep) error {
		step.Send(formatKey(int(a.successCount.Add(1))%workflowCount), runMethod.With(nil))
		return nil
	})
	return a.sendOnce(workflowCount, nil)
}

func (a *abuse) startTimerLoops() error {
	a.startWorker(func(step *counterStep) error {
		a.successCount.Add(1)
		step.SetTimer("next", 0, runMethod.With(nil))
		return nil
	})
	return a.sendOnce(10_000, nil)
}

func (a *abuse) emitToHangingSink() error {
	payload := makeValue(4000)
	return a.callHandler(256, 100_000, nil, func(step *counterStep) error {
		step.Emit(hangingSink, payload)
		return nil
	})
}

func (a *abuse) pageInHandlers() error {
	const workflowCount = 8
	err := a.writeItems(workflowCount, 500_000/workflowCount, 16)
	return errors.Join(err, a.callHandler(workflowCount, workflowCount, nil, func(step *counterStep) error {
		options := client.ScanOptions{Limit: 10_000}
		for {
			page, err := step.ScanItems(options)
			if options.PageToken = page.NextPageToken; err != nil || options.PageToken == "" {
				return err
			}
		}
	}))
}

func (a *abuse) getInHandlers() error {
	const workflowCount = 400
	return errors.Join(a.writeItems(workflowCount, 1, mebibyte), a.callHandler(workflowCount, workflowCount, nil, func(step *counterStep) error {
		return getError(step.GetItem(formatKey(0)))
	}))
}

func (a *abuse) restartExitingWorker() error {
	executable, err := os.Executable()
	return errors.Join(err, a.sendOnce(10_000, nil), a.startCallers(1, func(*client.Client, int) error {
		worker := exec.CommandContext(a.ctx, executable, "exiting-worker", a.table, strings.Join(a.endpoints, ","))
		worker.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		return worker.Run()
	}))
}

func newExitingWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: "exiting-worker TABLE ENDPOINTS", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWorker(command.Context(), newWorker(arguments[0], strings.Split(arguments[1], ",")), func(*counterStep) error {
				time.Sleep(20 * time.Millisecond)
				os.Exit(1)
				return nil
			})
		},
	}
}
