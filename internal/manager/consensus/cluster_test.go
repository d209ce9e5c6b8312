package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/highwater"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	stepDuration  = time.Millisecond
	testNodeCount = 3
	recordSize    = 100
)

// testCluster drives members on a simulated clock, network and disk. It fails the test if two members apply different
// commands at the same position, or lead in the same term.
type testCluster struct {
	t         *testing.T
	random    *rand.Rand
	now       time.Duration
	processes []*testProcess
	inFlight  []testMessage
	// lossRate also sets the rate of duplicates and of delayed messages.
	lossRate float64

	// The nodes are modelled as one holder that hears the leader.
	nodeGroup          *wire.Group
	nodeHighWaterMarks highwater.Set
	nodesSilent        bool
	// hasFirstNodeRestarted makes one node answer that it has not heard from a leader.
	hasFirstNodeRestarted bool
	// isInitRequested makes the nodes forward InitCluster until they have joined a cluster.
	isInitRequested bool
	// configuredClusterID is the Config.ClusterID of the members that start.
	configuredClusterID uint64

	histories map[uint64][]string
	leaders   map[string]string
}

type testMessage struct {
	deliverAt time.Duration
	from, to  string
	payload   []byte
}

type testProcess struct {
	cluster  *testCluster
	address  string
	peers    []string
	member   *Member
	disk     testDisk
	evidence testEvidence
	// A paused process keeps its messages; an isolated one loses them.
	paused, isolated, stalled bool
	removed                   bool
	// Its messages to cutAddress are lost.
	cutAddress string
	// isUnchecked exempts the commands of the present log from the comparison with the other members.
	isUnchecked          bool
	discardCount         int
	syncAt, checkpointAt time.Duration
	checkpoint           *Checkpoint
	// syncDelay is added to each sync, and receiveDelay to each message to the process.
	syncDelay, receiveDelay time.Duration
	// linkDelay is added to each message from and to the process.
	linkDelay time.Duration

	group    *wire.Group
	commands []string
	leading  bool
}

// testEvidence makes a restart unproven unless the test sets isExact or level.
type testEvidence struct {
	level   wire.DoubtLevel
	isExact bool
	marked  []uint64
}

func (e *testEvidence) GetDoubtLevel() wire.DoubtLevel { return e.level }

func (e *testEvidence) RaiseDoubtLevel(level wire.DoubtLevel) error {
	e.level = max(e.level, level)
	return nil
}

func (e *testEvidence) AddIncarnation(incarnation uint64) []uint64 {
	if !e.isExact {
		e.marked = nil
	}
	e.marked = append(e.marked, incarnation)
	return e.marked
}

func (e *testEvidence) ClearDoubt() (bool, error) {
	e.level = wire.DoubtLevel_DOUBT_LEVEL_NONE
	return true, nil
}

// testDisk gives every record the length recordSize.
type testDisk struct {
	records        [][]byte
	first, durable int
}

func newTestCluster(t *testing.T, seed uint64, memberCount int) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 1)), histories: map[uint64][]string{}, leaders: map[string]string{}}
	c.isInitRequested = true
	var peers []string
	for index := range memberCount {
		peers = append(peers, fmt.Sprintf("manager-%d:1", index))
	}
	for _, address := range peers {
		c.addProcess(address, peers)
	}
	return c
}

func (c *testCluster) addProcess(address string, peers []string) *testProcess {
	process := &testProcess{cluster: c, address: address, peers: peers}
	c.processes = append(c.processes, process)
	process.startMember()
	return process
}

func (p *testProcess) startMember() {
	c := p.cluster
	p.disk.records = p.disk.records[:p.disk.durable]
	var recovery Recovery
	for index := p.disk.first; index < p.disk.durable; index++ {
		if err := recovery.VisitRecord(id.Position(index), p.disk.records[index]); err != nil {
			c.t.Fatal(err)
		}
	}
	p.group, p.commands, p.leading, p.paused, p.syncAt = nil, nil, false, false, 0
	var err error
	p.member, err = New(c.now, Config{
		Versions: &MemoryVersionStore{}, Restart: &p.evidence, ClusterID: c.configuredClusterID,
		Address: p.address, Peers: p.peers, CheckpointBytes: 20 * recordSize, Application: p, Disk: p, Network: p, Random: c.random,
		Logger: slog.New(slog.DiscardHandler),
	}, &recovery, id.Position(p.disk.durable)*recordSize)
	if err != nil {
		c.t.Fatal(err)
	}
}

// killMember resets the process's connections.
func (p *testProcess) killMember() {
	p.member, p.leading = nil, false
	for _, other := range p.cluster.processes {
		if other.member != nil && !other.paused && !other.isolated && !p.isolated {
			other.member.HandleDisconnect(p.cluster.now, p.address)
		}
	}
}

func (p *testProcess) restartWithDisk(disk testDisk) {
	p.killMember()
	p.disk = disk
	p.startMember()
}

func (p *testProcess) copyDisk() testDisk {
	disk := p.disk
	disk.records = slices.Clone(disk.records)
	return disk
}

func (p *testProcess) Append(record *wire.Fragment) (start, end id.Position) {
	p.disk.records = append(p.disk.records, mustGet(record.MarshalVT()))
	return id.Position(len(p.disk.records)-1) * recordSize, id.Position(len(p.disk.records)) * recordSize
}

func (p *testProcess) RequestSync() {
	if p.syncAt == 0 {
		p.syncAt = p.cluster.now + p.syncDelay + stepDuration*time.Duration(1+p.cluster.random.IntN(3))
	}
}

func (p *testProcess) Release(before id.Position) { p.disk.first = int(before / recordSize) }

func (p *testProcess) SendConsensus(address string, message *wire.ConsensusMessage) bool {
	c := p.cluster
	sent := testMessage{deliverAt: c.now + stepDuration + p.linkDelay, from: p.address, to: address, payload: mustGet(message.MarshalVT())}
	if !p.isolated && address != p.cutAddress && c.random.Float64() >= c.lossRate {
		c.inFlight = append(c.inFlight, sent)
	}
	if !p.isolated && c.random.Float64() < c.lossRate {
		sent.deliverAt += time.Duration(c.random.Int64N(int64(time.Second)))
		c.inFlight = append(c.inFlight, sent)
	}
	return true
}

func (p *testProcess) Restore(group *wire.Group, snapshot []byte) error {
	p.group, p.commands = group, nil
	for command := range bytes.FieldsSeq(snapshot) {
		mustSucceed(p.Apply(command))
	}
	return nil
}

func (p *testProcess) CaptureState() func() []byte {
	state := strings.Join(p.commands, " ")
	return func() []byte { return []byte(state) }
}

// advanceCheckpoint finishes a checkpoint up to 100 ms after its start.
func (p *testProcess) advanceCheckpoint() {
	c := p.cluster
	if p.checkpoint != nil && c.now >= p.checkpointAt {
		p.checkpoint.Encode()
		p.member.FinishCheckpoint(c.now, p.checkpoint)
		p.checkpoint = nil
	} else if p.checkpoint == nil {
		if p.checkpoint = p.member.StartCheckpoint(); p.checkpoint != nil {
			p.checkpointAt = c.now + time.Duration(len(p.disk.records)%100)*time.Millisecond
		}
	}
}

func (p *testProcess) Apply(command []byte) error {
	c, position := p.cluster, len(p.commands)
	history := c.histories[p.group.Generation]
	if p.isUnchecked && p.discardCount == 0 {
		p.commands = append(p.commands, string(command))
		return nil
	}
	if position == len(history) {
		c.histories[p.group.Generation] = append(history, string(command))
	} else if history[position] != string(command) {
		c.t.Fatalf("%s applied %.20q at position %d, another member %.20q", p.address, command, position, history[position])
	}
	p.commands = append(p.commands, string(command))
	return nil
}

func (p *testProcess) StartLeading(term uint64) {
	c, key := p.cluster, fmt.Sprint(p.group.Generation, term)
	if other, found := c.leaders[key]; found {
		c.t.Fatalf("%s and %s both led term %d", other, p.address, term)
	}
	c.leaders[key], p.leading = p.address, true
}

func (p *testProcess) StopLeading() { p.leading = false }

func (p *testProcess) CountNodes() int { return testNodeCount }

func (c *testCluster) runStep() {
	c.now += stepDuration
	pending := c.inFlight
	c.inFlight = nil
	for _, sent := range pending {
		index := slices.IndexFunc(c.processes, func(p *testProcess) bool { return p.address == sent.to })
		switch {
		case index < 0 || c.processes[index].member == nil || c.processes[index].isolated:
		case c.now < sent.deliverAt+c.processes[index].receiveDelay+c.processes[index].linkDelay || c.processes[index].paused:
			c.inFlight = append(c.inFlight, sent)
		default:
			message := &wire.ConsensusMessage{}
			mustSucceed(message.UnmarshalVT(sent.payload))
			c.processes[index].member.HandleMessage(c.now, message)
		}
	}
	for _, process := range c.processes {
		if process.member != nil && !process.paused {
			process.runStep()
		}
	}
}

func (p *testProcess) runStep() {
	c := p.cluster
	if p.syncAt != 0 && c.now >= p.syncAt && !p.stalled {
		p.syncAt, p.disk.durable = 0, len(p.disk.records)
		p.member.HandleSynced(c.now, id.Position(p.disk.durable)*recordSize)
	}
	p.member.SetNodesReachable(c.now, true)
	if !c.nodesSilent && !p.isolated {
		p.exchangeWithNodes()
	}
	p.member.Tick(c.now)
	p.member.Flush(c.now)
	p.advanceCheckpoint()
	switch err := p.member.GetError(); {
	case errors.Is(err, ErrDiskInvalid):
		p.discardCount++
		p.restartWithDisk(testDisk{})
	case errors.Is(err, ErrRemoved):
		p.removed = true
		p.killMember()
	case err != nil:
		c.t.Fatal(err)
	}
}

func (p *testProcess) exchangeWithNodes() {
	c := p.cluster
	p.member.ObserveNode(c.nodeGroup.GetClusterId(), id.Generation(c.nodeGroup.GetGeneration()))
	if c.isInitRequested && c.nodeGroup == nil {
		// The call is in progress until a member leads.
		_ = p.member.CreateCluster(0)
	}
	if p.leading {
		c.nodeGroup = p.group
		c.nodeHighWaterMarks.Merge(p.member.GetHighWaterMarks()...)
	}
	if request := p.member.GetHighWaterMarkRequest(); request != nil {
		mark := c.nodeHighWaterMarks.GetHighWaterMark(request.Id)
		for node := range id.Node(testNodeCount) {
			isUninformed := len(c.nodeHighWaterMarks.List()) == 0 || node == 0 && c.hasFirstNodeRestarted
			p.member.HandleHighWaterMarkResponse(c.now, node, &wire.HighWaterMarkResponse{HighWaterMark: mark, Incarnation: request.Incarnation, Uninformed: isUninformed})
		}
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		c.runStep()
	}
}

func (c *testCluster) runUntil(timeout time.Duration, description string, isDone func() bool) {
	c.t.Helper()
	for end := c.now + timeout; !isDone(); c.runStep() {
		if c.now >= end {
			for _, p := range c.processes {
				if p.member != nil {
					c.t.Log(p.address, p.member.CheckReady(), p.member.raft.Status(), p.member.ListMembers())
				}
			}
			c.t.Fatalf("not within %v of simulated time: %s", timeout, description)
		}
	}
}

func (c *testCluster) findLeader() *testProcess {
	var leader *testProcess
	for _, p := range c.processes {
		if p.leading && !p.paused && !p.isolated && (leader == nil || p.member.leaderTerm > leader.member.leaderTerm) {
			leader = p
		}
	}
	return leader
}

func (c *testCluster) waitForLeader(timeout time.Duration) *testProcess {
	c.t.Helper()
	c.runUntil(timeout, "a leader", func() bool { return c.findLeader() != nil })
	return c.findLeader()
}

func (c *testCluster) listFollowers() []*testProcess {
	leader := c.waitForLeader(time.Second)
	return slices.DeleteFunc(slices.Clone(c.processes), func(p *testProcess) bool { return p == leader })
}

func (c *testCluster) commitCommand(command string) {
	c.t.Helper()
	leader := c.waitForLeader(5 * time.Second)
	leader.member.Propose([]byte(command))
	c.runUntil(time.Second, "the commit", func() bool { return slices.Contains(leader.commands, command) })
}

// waitUntilConverged waits until every running process is a voter with all commands.
func (c *testCluster) waitUntilConverged() {
	c.t.Helper()
	c.runUntil(10*time.Second, "convergence", func() bool {
		leader := c.findLeader()
		return leader != nil && !slices.ContainsFunc(c.processes, func(p *testProcess) bool {
			return p.member != nil && (!p.member.election.canLead() || findSlot(leader.member.membership, p.address).GetMemberId() != p.member.id ||
				!isSameGroup(p.group, leader.group) || len(p.commands) != len(c.histories[leader.group.Generation]))
		})
	})
}

// repeatCall repeats an operation of the leader while it is in progress.
func (c *testCluster) repeatCall(call func(*Member) error) error {
	c.t.Helper()
	err := ErrInProgress
	c.runUntil(5*time.Second, "the end of the call", func() bool {
		if leader := c.findLeader(); leader != nil {
			err = call(leader.member)
		}
		return !errors.Is(err, ErrInProgress)
	})
	return err
}

// rebuildGroup asks every member until one gives a result.
func (c *testCluster) rebuildGroup() error {
	c.t.Helper()
	err := ErrInProgress
	c.runUntil(10*time.Second, "the end of the rebuild", func() bool {
		for _, p := range c.processes {
			if p.member != nil && errors.Is(err, ErrInProgress) {
				err = p.member.Rebuild(c.nodeGroup.ClusterId)
			}
		}
		return !errors.Is(err, ErrInProgress)
	})
	return err
}
