package workflow

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// reconnectInterval is the mean time between two attempts to reach a node.
const reconnectInterval = 250 * time.Millisecond

// redialInterval is the mean time between two dials of an assigned node, which gets primaries soon after a restart.
const redialInterval = 80 * time.Millisecond

// connector keeps the streams of one Worker.Run.
type connector struct {
	worker    *Worker
	transport transport.Config
	// stop ends the run with an error.
	stop     context.CancelCauseFunc
	children sync.WaitGroup

	mutex sync.Mutex
	// assigned holds the addresses of the latest assignment, and maintained those that have a maintainStream goroutine.
	assigned, maintained map[string]bool
	openCount            int

	// failureCount counts the consecutive endpoints that could not be dialled, and refusal is the last refusal among them.
	// Both belong to Run's goroutine.
	failureCount int
	refusal      error
}

// Run connects to the cluster and runs handlers until ctx ends. It then drains: it takes no new task, hands its
// resident workflows over, waits for running handlers, and returns nil. It waits for a cluster that is unreachable, and
// returns an error if the cluster refuses its credential or its registration.
func (w *Worker) Run(ctx context.Context) error {
	config, err := w.makeTransportConfig()
	if err != nil {
		return err
	}
	w.queue.runners.addUsers(1)
	defer w.queue.runners.addUsers(-1)
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	c := &connector{worker: w, transport: config, stop: stop, maintained: map[string]bool{}}
	for attempt := rand.IntN(len(w.config.Endpoints)); running.Err() == nil; attempt++ {
		c.mutex.Lock()
		isConnected := c.openCount > 0
		c.mutex.Unlock()
		if !isConnected {
			c.discoverNodes(running, w.config.Endpoints[attempt%len(w.config.Endpoints)], attempt)
		}
		wait.Sleep(running, reconnectInterval)
	}
	drainDeadline := time.Now().Add(w.config.DrainTimeout)
	c.children.Wait()
	if ctx.Err() == nil {
		return context.Cause(running)
	}
	// The end of a stream cancels its Run functions, and the process must let them clean up.
	for w.hasAwaitedRun() && time.Now().Before(drainDeadline) {
		time.Sleep(time.Millisecond)
	}
	return nil
}

func (w *Worker) makeTransportConfig() (transport.Config, error) {
	config := transport.Config{
		Hello:         func() *wire.Hello { return &wire.Hello{Role: wire.Role_ROLE_WORKER, Token: w.config.Token} },
		MakeClientTLS: w.config.MakeTLSConfig,
	}
	if len(w.config.Endpoints) == 0 {
		return config, errors.New("worker has no endpoints")
	}
	if len(w.types)+len(w.sinks)+len(w.subscriptions) == 0 {
		return config, errors.New("worker has no workflow type, sink or subscription")
	}
	for _, endpoint := range w.config.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return config, fmt.Errorf("endpoint %q is not HOST:PORT: %w", endpoint, err)
		}
	}
	var err error
	config.Security, err = security.Load(security.Files{CAFile: w.config.CAFile, CertFile: w.config.CertFile, KeyFile: w.config.KeyFile}, w.config.Logger)
	return config, err
}

// discoverNodes asks one endpoint for an assignment.
func (c *connector) discoverNodes(ctx context.Context, endpoint string, attempt int) {
	const attemptsPerWarning = 40
	stream, err := dialStream(ctx, endpoint, c.transport)
	c.failureCount++
	if errors.Is(err, transport.ErrRefused) {
		c.refusal = err
	} else if err == nil {
		c.failureCount, c.refusal = 0, nil
		defer context.AfterFunc(ctx, func() { stream.Close(ctx.Err()) })()
		registration := c.worker.makeRegistration()
		registration.Discover = true
		stream.Send(&keelsonv1.WorkerBatch{Registration: registration})
		err = stream.Receive(func(batch *keelsonv1.NodeBatch) {
			c.followDirections(ctx, batch)
			if batch.Error != "" {
				stream.Close(fmt.Errorf("%w: %s", ErrRefused, batch.Error))
			}
			stream.Close(errors.New("no assigned node is reachable"))
		})
	}
	// One node's refusal of the credential can come from its own faulty files.
	if errors.Is(err, ErrRefused) {
		c.stop(err)
	} else if c.refusal != nil && c.failureCount >= len(c.worker.config.Endpoints) {
		c.stop(c.refusal)
	} else if attempt%attemptsPerWarning == attemptsPerWarning-1 {
		c.worker.config.Logger.Warn("worker is not connected to any node", "endpoint", endpoint, "error", err)
	}
}

// followDirections opens streams to the nodes of an assignment or of connect requests.
func (c *connector) followDirections(ctx context.Context, batch *keelsonv1.NodeBatch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if nodes := batch.Assignment.GetNodes(); len(nodes) > 0 {
		c.assigned = make(map[string]bool, len(nodes))
		for _, node := range nodes {
			c.assigned[node.Address] = true
		}
	}
	for _, nodes := range [][]*keelsonv1.NodeAddress{batch.Assignment.GetNodes(), batch.Invitations} {
		for _, node := range nodes {
			if !c.maintained[node.Address] && ctx.Err() == nil {
				c.maintained[node.Address] = true
				c.children.Go(func() { c.maintainStream(ctx, node.Address) })
			}
		}
	}
}

// maintainStream serves one node, and reconnects while the node is assigned or has not yet received the count of the
// tasks that its last stream retired.
func (c *connector) maintainStream(ctx context.Context, address string) {
	const reportAttemptCount = int(10 * time.Second / redialInterval)
	var previous streamEnd
	for failureCount := 0; ; {
		if stream, err := dialStream(ctx, address, c.transport); err == nil {
			previous = c.serveStream(ctx, stream, address, previous)
			failureCount = 0
		} else {
			failureCount++
		}
		c.mutex.Lock()
		isNeeded := c.assigned[address] || previous.retiredCount > 0 && failureCount < reportAttemptCount
		if !isNeeded {
			delete(c.maintained, address)
		}
		c.mutex.Unlock()
		if !isNeeded || !wait.Sleep(ctx, redialInterval/2+rand.N(redialInterval)) {
			return
		}
	}
}

// streamEnd is what the next registration at a node reports about a stream.
type streamEnd struct {
	retiredCount  int
	isLinkFailure bool
}

func (c *connector) serveStream(ctx context.Context, stream *nativeStream, address string, previous streamEnd) streamEnd {
	c.addOpenCount(1)
	defer c.addOpenCount(-1)
	registration := c.worker.makeRegistration()
	registration.RetiredTaskCount, registration.FollowsLinkFailure = uint32(previous.retiredCount), previous.isLinkFailure
	served := &streamSession{worker: c.worker, stream: stream, follow: func(batch *keelsonv1.NodeBatch) { c.followDirections(ctx, batch) }}
	retiredCount, err := served.serveStream(ctx, registration)
	if errors.Is(err, ErrRefused) {
		c.stop(err)
	} else if !errors.Is(err, errDrained) {
		c.worker.config.Logger.Info("connection to a node ended", "address", address, "retired_tasks", retiredCount, "reason", err)
	}
	return streamEnd{retiredCount: retiredCount, isLinkFailure: !stream.hasStalled && !errors.Is(err, errDrained)}
}

func (c *connector) addOpenCount(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.openCount += delta
}
