package isolation

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow"
)

const (
	victimTable = "default"
	// maxSlowdown is the factor by which an abuser may raise a p99 of the victim.
	maxSlowdown       = 2
	abuserClientCount = 8
	// abuserDelay starts the abuser in the middle of the victim's warmup.
	abuserDelay = startDelay - 500*time.Millisecond
	// errorDelay keeps a caller whose operations fail at once from spinning.
	errorDelay = time.Millisecond
)

// abuser is a workload. Its start function writes its data, starts its load and returns.
type abuser struct {
	name, description string
	start             func(*abuse) error
}

func findAbuser(name string) (abuser, error) {
	index := slices.IndexFunc(abusers, func(listed abuser) bool { return listed.name == name })
	if index < 0 {
		return abuser{}, fmt.Errorf("unknown scenario %q; --help lists them", name)
	}
	return abusers[index], nil
}

// measureAbuser runs an abuser in a process of its own, on a new table that it then drops.
func (b *benchmark) measureAbuser(ctx context.Context, name, table string, baseline classLatencies) error {
	request := &keelsonv1.CreateTableRequest{Name: table, PartitionCount: partitionCount}
	if _, err := b.admin.CreateTable(ctx, request); err != nil {
		return err
	}
	executable, err := os.Executable()
	if err := errors.Join(err, b.waitUntilReady(ctx)); err != nil {
		return err
	}
	process := newProcess(ctx, b.abuserCores, executable, "abuse", name, table, strings.Join(b.endpoints, ","), strings.Join(b.httpEndpoints, ","))
	process.Stderr = os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, process.Start()); err != nil {
		return err
	}
	lines := bufio.NewScanner(output)
	if !lines.Scan() {
		return fmt.Errorf("the abuser has not started: %w", process.Wait())
	}
	// An earlier quota would also slow the abuser's preload.
	quotaErr := b.setQuota(ctx, table)
	// A failure of this write means that the abuser has exited, which Wait reports.
	time.AfterFunc(abuserDelay, func() { _, _ = fmt.Fprintln(input) })
	measured, err := b.measureVictim(ctx, name, false)
	err = errors.Join(err, quotaErr, input.Close())
	lines.Scan()
	if err := errors.Join(err, process.Wait()); err != nil {
		return err
	}
	measured.writeRow(b.output, &goal{baseline: baseline, factor: maxSlowdown}, lines.Text())
	_, err = b.admin.DropTable(ctx, &keelsonv1.DropTableRequest{Table: table})
	return err
}

func (b *benchmark) setQuota(ctx context.Context, table string) error {
	if b.abuserSettings.SizeVT() == 0 {
		return nil
	}
	return getError(b.admin.UpdateTable(ctx, &keelsonv1.UpdateTableRequest{
		Table: table, Settings: &b.abuserSettings, Fields: []string{"node_operations_per_second", "node_bytes_per_second"},
	}))
}

// abuse is the process of a running abuser. Its goroutines end with the process.
type abuse struct {
	ctx                      context.Context
	table                    string
	endpoints, httpEndpoints []string
	clients                  []*client.Client
	// started is closed when the callers may begin.
	started                  chan struct{}
	successCount, errorCount atomic.Int64
	lastError                atomic.Pointer[error]
}

// newAbuseCommand prints a line after the preload, starts the load at the first input, and prints its rates at the end of that.
func newAbuseCommand() *cobra.Command {
	return &cobra.Command{
		Use: "abuse SCENARIO TABLE ENDPOINTS HTTP_ENDPOINTS", Hidden: true, Args: cobra.ExactArgs(4),
		RunE: func(command *cobra.Command, arguments []string) error {
			selected, err := findAbuser(arguments[0])
			if err != nil {
				return err
			}
			a := &abuse{
				ctx: command.Context(), table: arguments[1], started: make(chan struct{}),
				endpoints: strings.Split(arguments[2], ","), httpEndpoints: strings.Split(arguments[3], ","),
			}
			for range abuserClientCount {
				created, err := client.New(a.endpoints, client.WithTable(a.table))
				if err != nil {
					return err
				}
				a.clients = append(a.clients, created)
			}
			if err := selected.start(a); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "ready")
			if _, err := command.InOrStdin().Read(make([]byte, 1)); err != nil {
				return err
			}
			start := time.Now()
			close(a.started)
			_, err = io.Copy(io.Discard, command.InOrStdin())
			fmt.Fprintln(command.OutOrStdout(), a.formatRates(time.Since(start).Seconds()))
			return err
		},
	}
}

func (a *abuse) formatRates(seconds float64) string {
	text := fmt.Sprintf("%.0f ops/s", float64(a.successCount.Load())/seconds)
	if err := a.lastError.Load(); err != nil {
		text += fmt.Sprintf(", %.0f errors/s: %.90q", float64(a.errorCount.Load())/seconds, (*err).Error())
	}
	return text
}

// startCallers repeats operation in callerCount goroutines. Each call has a new sequence number.
func (a *abuse) startCallers(callerCount int, operation func(store *client.Client, sequence int) error) error {
	var sequence atomic.Int64
	for index := range callerCount {
		go func() {
			for <-a.started; a.ctx.Err() == nil; {
				if err := operation(a.clients[index%len(a.clients)], int(sequence.Add(1))); err != nil {
					a.errorCount.Add(1)
					a.lastError.Store(&err)
					wait.Sleep(a.ctx, errorDelay)
				} else {
					a.successCount.Add(1)
				}
			}
		}()
	}
	return a.ctx.Err()
}

func formatKey(index int) string { return fmt.Sprintf("%07d", index) }

// writeItems stores itemCount items under each of keyCount partition keys. Both kinds of keys come from formatKey.
func (a *abuse) writeItems(keyCount, itemCount, valueBytes int) error {
	value, itemsPerWrite := makeValue(valueBytes), min(mebibyte/valueBytes, maxWriteElements)
	var group errgroup.Group
	group.SetLimit(4)
	for keyIndex := range keyCount {
		for first := 0; first < itemCount; first += itemsPerWrite {
			group.Go(func() error {
				return getError(a.clients[0].Write(a.ctx, makeWrite(keyIndex, first, min(first+itemsPerWrite, itemCount), value)))
			})
		}
	}
	return group.Wait()
}

func makeWrite(keyIndex, firstItem, endItem int, value []byte) client.Write {
	write := client.Write{PartitionKey: formatKey(keyIndex)}
	for index := firstItem; index < endItem; index++ {
		write.Mutations = append(write.Mutations, client.Put(formatKey(index), value))
	}
	return write
}

func getError[T any](_ T, err error) error { return err }

func newWorker(table string, endpoints []string) *workflow.Worker {
	return workflow.NewWorker(workflow.Config{Endpoints: endpoints, Tables: []string{table}, Logger: slog.New(slog.DiscardHandler)})
}
