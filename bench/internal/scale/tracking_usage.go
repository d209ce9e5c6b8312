package scale

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/base/wait"
)

const (
	// usagePortOffset is the distance from a server's native port to that of its `scale observe`.
	usagePortOffset = 100
	usagePath       = "/usage"
	usageTimeout    = 30 * time.Second
)

// newObserveCommand returns a command that exports the kernel's counters, so that it can measure any release.
func newObserveCommand() *cobra.Command {
	var pid int
	var directory, address string
	command := &cobra.Command{
		Use: "observe --pid PID --data-dir DIRECTORY", Short: "Export the CPU, disk and network counters of one server", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			routes := http.NewServeMux()
			routes.HandleFunc("GET "+usagePath, func(writer http.ResponseWriter, _ *http.Request) {
				if usage, err := rig.ReadUsage(pid, directory); err != nil {
					http.Error(writer, err.Error(), http.StatusInternalServerError)
				} else {
					_ = json.NewEncoder(writer).Encode(usage) // The client reports a truncated response.
				}
			})
			listener := &http.Server{Addr: address, Handler: routes, ReadHeaderTimeout: usageTimeout}
			context.AfterFunc(command.Context(), func() { _ = listener.Close() })
			if err := listener.ListenAndServe(); command.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
	command.Flags().IntVar(&pid, "pid", 0, "process ID of the server")
	command.Flags().StringVar(&directory, "data-dir", "", "data directory of the server")
	command.Flags().StringVar(&address, "listen", "127.0.0.1:7510", "address without authentication; its port is the server's native port plus 100")
	command.MarkFlagsOneRequired("pid")
	command.MarkFlagsOneRequired("data-dir")
	return command
}

// serverUsage is the state of one server's counters.
type serverUsage struct {
	rig.Usage
	server
	// counters are a node's Prometheus counters, and indexGaugeName.
	counters map[string]float64
}

// usageSample is the state of the counters of several servers at one time.
type usageSample struct {
	time    time.Time
	servers []serverUsage
	// clientPacketCount is the number of packets that this machine has sent, unless a server shares its counter.
	clientPacketCount float64
}

// sampleUsage waits until sampleTime and reads the counters of servers.
func (b *trackingBenchmark) sampleUsage(ctx context.Context, sampleTime time.Time, servers []server) (*usageSample, error) {
	if !wait.SleepUntil(ctx, sampleTime) {
		return nil, context.Cause(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	sample := &usageSample{time: time.Now(), servers: make([]serverUsage, len(servers))}
	var group errgroup.Group
	for index, member := range servers {
		group.Go(func() (err error) {
			usage := &sample.servers[index]
			usage.server = member
			if usage.Usage, err = b.readUsage(ctx, member); err == nil && member.httpAddress != "" {
				usage.counters, err = b.pages.FetchCounters(ctx, member.httpAddress, indexGaugeName)
			}
			if err != nil {
				return fmt.Errorf("sample the usage of %s: %w", member.name, err)
			}
			return nil
		})
	}
	if !net.ParseIP(servers[0].getHost()).IsLoopback() {
		group.Go(func() (err error) {
			sample.clientPacketCount, err = rig.CountSentPackets()
			return err
		})
	}
	return sample, group.Wait()
}

func (s server) getHost() string {
	host, _, _ := net.SplitHostPort(s.address)
	return host
}

func (b *trackingBenchmark) readUsage(ctx context.Context, member server) (usage rig.Usage, err error) {
	if process := b.processes[member.address]; process != nil {
		return rig.ReadUsage(process.GetPID(), process.DataDirectory)
	}
	host, portText, _ := net.SplitHostPort(member.address)
	port, _ := strconv.Atoi(portText) // The cluster has validated the address.
	page, err := rig.PlainPages.FetchPage(ctx, net.JoinHostPort(host, strconv.Itoa(port+usagePortOffset)), usagePath)
	if err != nil {
		return usage, fmt.Errorf("ask its `scale observe`: %w", err)
	}
	err = json.Unmarshal(page, &usage)
	return usage, err
}

// sumUsage adds a value of all servers.
func (s *usageSample) sumUsage(getValue func(serverUsage) float64) (sum float64) {
	for _, usage := range s.servers {
		sum += getValue(usage)
	}
	return sum
}

// selectServers returns the part of the sample that describes the servers for which isSelected holds.
func (s *usageSample) selectServers(isSelected func(server) bool) *usageSample {
	selected := &usageSample{time: s.time}
	for _, usage := range s.servers {
		if isSelected(usage.server) {
			selected.servers = append(selected.servers, usage)
		}
	}
	return selected
}

// sumMachines adds a value of all machines, each of which may run several servers.
func (s *usageSample) sumMachines(getValue func(rig.MachineUsage) float64) float64 {
	isCounted := map[string]bool{}
	return s.sumUsage(func(usage serverUsage) float64 {
		if isCounted[usage.getHost()] {
			return 0
		}
		isCounted[usage.getHost()] = true
		return getValue(usage.Machine)
	})
}

// usageInterval is two samples of the same servers.
type usageInterval struct{ begin, end *usageSample }

func (i usageInterval) selectServers(isSelected func(server) bool) usageInterval {
	return usageInterval{i.begin.selectServers(isSelected), i.end.selectServers(isSelected)}
}

func (i usageInterval) getSeconds() float64 { return i.end.time.Sub(i.begin.time).Seconds() }

func (i usageInterval) sumIncrease(getValue func(serverUsage) float64) float64 {
	return i.end.sumUsage(getValue) - i.begin.sumUsage(getValue)
}

func (i usageInterval) sumMachineIncrease(getValue func(rig.MachineUsage) float64) float64 {
	return i.end.sumMachines(getValue) - i.begin.sumMachines(getValue)
}

func getDataBytes(usage serverUsage) float64 { return usage.DataBytes }

func getWrittenBytes(usage serverUsage) float64 { return usage.WrittenBytes }

func getCPUSeconds(usage serverUsage) float64 { return usage.UserSeconds + usage.SystemSeconds }
