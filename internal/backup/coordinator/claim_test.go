package coordinator

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const clusterID = 7

func makeStoredTable(tableID, sequence, token uint64, predecessors ...*wire.BackupPredecessor) StoredTable {
	table := StoredTable{ID: tableID, NewestSequence: sequence}
	table.Summary = &wire.BackupSummary{
		Backup: &keelsonv1.Backup{Id: formatBackupID(table), Table: "orders"}, ClusterId: clusterID, Token: token,
		Predecessors: predecessors,
	}
	return table
}

func makeChain(claim *wire.BackupClaim, tables ...StoredTable) *Chain {
	chain := &Chain{
		URL: "file:///backups", ClusterID: clusterID, Table: &wire.Table{Id: 1, Name: "orders"},
		ClaimNumber: claim.GetNumber(), Claim: claim, StoredTables: tables,
	}
	chain.NewestSequence = chain.findOwnTable().NewestSequence
	return chain
}

// The table has the ID 1, and has started backup 5 with the token 11 and backup 6 with another URL.
func TestOnlyOwnerContinuesChain(t *testing.T) {
	own := makeStoredTable(1, 5, 11)
	list := func(tableID, sequence uint64) *wire.BackupPredecessor {
		return &wire.BackupPredecessor{TableId: tableID, Sequence: sequence}
	}
	change := func(table StoredTable, apply func(*StoredTable)) StoredTable {
		table.Summary = proto.CloneOf(table.Summary)
		apply(&table)
		return table
	}
	makeClaim := func(tableID, sequence, token uint64) *wire.BackupClaim {
		return &wire.BackupClaim{Number: 3, TableId: tableID, Sequence: sequence, Token: token}
	}
	unreadableClaim := makeChain(nil, own)
	unreadableClaim.ClaimNumber = 3
	for name, test := range map[string]struct {
		chain           *Chain
		expectedRefusal string
	}{
		"empty repository":         {makeChain(nil), ""},
		"own claim":                {makeChain(makeClaim(1, 5, 11), own), ""},
		"claim of a copy":          {makeChain(makeClaim(1, 5, 13), own), "did not create"},
		"claim of another table":   {makeChain(makeClaim(2, 5, 11), own), "another table"},
		"unreadable claim":         {unreadableClaim, "claim 3"},
		"backup after the claim":   {makeChain(makeClaim(1, 5, 11), makeStoredTable(1, 6, 0)), "did not create"},
		"own summary":              {makeChain(nil, own), ""},
		"summary of a copy":        {makeChain(nil, makeStoredTable(1, 5, 13)), "did not create"},
		"later summary of the run": {makeChain(nil, makeStoredTable(1, 6, 11)), "did not create"},
		"summary without a token":  {makeChain(nil, makeStoredTable(1, 6, 0)), ""},
		"unassigned sequence":      {makeChain(nil, makeStoredTable(1, 7, 0)), "did not create"},
		"damaged own summary":      {makeChain(nil, StoredTable{ID: 1, NewestSequence: 5}), ""},
		"unreadable own summary":   {makeChain(nil, change(own, func(t *StoredTable) { t.IsUnreadable = true })), "cannot read"},
		"unreadable other summary": {makeChain(nil, own, StoredTable{ID: 2, NewestSequence: 1, IsUnreadable: true}), "unreadable"},
		"unlisted table":           {makeChain(nil, own, makeStoredTable(2, 4, 0)), "another table"},
		"listed table":             {makeChain(nil, makeStoredTable(1, 5, 11, list(2, 4)), makeStoredTable(2, 4, 0)), ""},
		"listed table has written": {makeChain(nil, makeStoredTable(1, 5, 11, list(2, 3)), makeStoredTable(2, 4, 0)), "another table"},
		"table restored under another name": {makeChain(nil, own, makeStoredTable(2, 4, 0),
			change(makeStoredTable(3, 1, 0, list(2, 4)), func(t *StoredTable) { t.Summary.Backup.Table = "copy" })), "another table"},
		"successor":                 {makeChain(nil, own, makeStoredTable(2, 4, 0, list(1, 5))), "another table"},
		"successor of older backup": {makeChain(nil, own, makeStoredTable(2, 4, 0, list(1, 4))), ""},
		"table of another cluster":  {makeChain(nil, own, change(makeStoredTable(2, 4, 0), func(t *StoredTable) { t.Summary.ClusterId++ })), ""},
	} {
		t.Run(name, func(t *testing.T) {
			control := &wire.BackupControl{LastSequence: 6, Tokens: []*wire.BackupToken{{Token: 11, LastSequence: 5}}}
			_, err := test.chain.MakeClaim(proto.CloneOf(control), Instant{}, 0, false)
			if (err == nil) != (test.expectedRefusal == "") || err != nil && !strings.Contains(err.Error(), test.expectedRefusal) {
				t.Fatalf("the result is %v, expected the refusal %q", err, test.expectedRefusal)
			}
			claim, err := test.chain.MakeClaim(control, Instant{}, 0, true)
			testutil.RequireNoError(t, err)
			testutil.RequireValue(t, "the number of a takeover", claim.Number, test.chain.ClaimNumber+1)
			parentSequence, _ := test.chain.SelectParent(claim, false)
			testutil.RequireValue(t, "whether a later job may inherit objects", parentSequence != 0,
				test.expectedRefusal == "" && test.chain.NewestSequence != 0)
		})
	}
}

func TestTakeoverRestartsExpiryOfChainOnly(t *testing.T) {
	foreign := &wire.BackupPredecessor{TableId: 9, Sequence: 2, IsTakenOver: true, Age: 5}
	dropped := makeStoredTable(2, 4, 0, foreign)
	dropped.Summary.ProtectedSeconds = 60
	claim, err := makeChain(nil, dropped).MakeClaim(&wire.BackupControl{}, Instant{Age: 100}, 0, true)
	testutil.RequireNoError(t, err)
	expected := &wire.BackupClaim{Predecessors: []*wire.BackupPredecessor{
		{TableId: 2, Sequence: 4, Age: 100, ProtectedSeconds: 60, IsTakenOver: true}, {TableId: 9, Sequence: 2, Age: 100},
	}}
	if !proto.Equal(&wire.BackupClaim{Predecessors: claim.Predecessors}, expected) {
		t.Fatalf("the predecessors are %v, expected %v", claim.Predecessors, expected.Predecessors)
	}

	// The age advances by 900 more than the time.
	control := &wire.BackupControl{Tokens: []*wire.BackupToken{{Token: claim.Token, LastSequence: claim.Sequence}}}
	next, err := makeChain(claim).MakeClaim(control, Instant{Age: 1100, Time: 100}, 0, false)
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the age of the takeover", next.Predecessors[0].Age, 1000)
}

func TestFullListOfPredecessorsHasOwnTable(t *testing.T) {
	var tables []StoredTable
	for tableID := uint64(2 * maxPredecessorCount); tableID > 0; tableID-- {
		tables = append(tables, makeStoredTable(tableID, 4, 0))
	}
	claim, err := makeChain(nil, tables...).MakeClaim(&wire.BackupControl{}, Instant{}, 0, true)
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the last sequence of the earlier owner", FindPredecessor(claim.Predecessors, 1).GetSequence(), 4)
	testutil.RequireValue(t, "whether its backups expire", FindPredecessor(claim.Predecessors, 1).GetIsTakenOver(), false)
}

func TestFailedClaimsAndOtherURLsEvictNoNeededToken(t *testing.T) {
	control, random := &wire.BackupControl{}, rand.New(rand.NewPCG(1, 1))
	makeClaim := func(url string, previous *wire.BackupClaim) *wire.BackupClaim {
		chain := makeChain(previous)
		chain.URL = url
		claim, err := chain.MakeClaim(control, Instant{}, random.Uint64(), false)
		testutil.RequireNoError(t, err)
		return claim
	}
	archive, stalled := makeClaim("archive", nil), makeClaim("stalled", nil)
	var frequent *wire.BackupClaim
	for range 2 * maxTokenCount {
		makeClaim("stalled", stalled)
		frequent = makeClaim("frequent", frequent)
	}
	makeClaim("archive", archive)
	testutil.RequireValue(t, "the token count", len(control.Tokens), 2*maxTokensPerURL+4)
}

func TestFileCopyNeitherContinuesNorTakesOverByInheritedJob(t *testing.T) {
	control := &wire.BackupControl{}
	running := requestBackup(control, "a", true, 0, true)
	queued := requestBackup(control, "a", true, 0, true)
	claim, err := makeChain(nil).MakeClaim(control, Instant{}, 0, true)
	testutil.RequireNoError(t, err)
	for _, suspectedNumber := range []uint64{0, 5} {
		DiscardCopiedTokens(control, suspectedNumber)
		isCopy := suspectedNumber != 0
		testutil.RequireValue(t, "whether the running job fails", makeChain(claim).ConfirmClaim(control, running, claim.Sequence) != nil, isCopy)
		testutil.RequireValue(t, "whether the queued job may take over", queued.Full, !isCopy)
	}
	claim, err = makeChain(claim).MakeClaim(control, Instant{}, 2, true)
	testutil.RequireNoError(t, err)
	DiscardCopiedTokens(control, 5)
	testutil.RequireNoError(t, makeChain(claim).ConfirmClaim(control, running, claim.Sequence))
}

// modelWriter is one copy of partition 0.
type modelWriter struct {
	control *wire.BackupControl
	// startedTokens has every token that this copy, or the one from which it was copied, has committed.
	startedTokens []uint64
	isFull        bool
	// steps are the rest of its job.
	steps []func(*modelWriter) bool
	chain *Chain
	claim *wire.BackupClaim
}

// chainModel is a repository, in which every step of a job is atomic.
type chainModel struct {
	t         *testing.T
	random    *rand.Rand
	claims    []*wire.BackupClaim
	newest    uint64
	hasCopies bool
	// delayedWrites are requests that the store executes after their job has failed.
	delayedWrites []*wire.BackupClaim
	backupCount   int
}

func (m *chainModel) readChain(writer *modelWriter) bool {
	var claim *wire.BackupClaim
	if len(m.claims) > 0 {
		claim = m.claims[len(m.claims)-1]
	}
	writer.chain = makeChain(claim)
	writer.chain.NewestSequence = m.newest
	return true
}

func (m *chainModel) commitToken(writer *modelWriter) bool {
	claim, err := writer.chain.MakeClaim(writer.control, Instant{}, m.random.Uint64(), writer.isFull)
	if err != nil && !m.hasCopies {
		m.t.Fatalf("the only writer is refused: %v", err)
	}
	writer.claim, writer.startedTokens = claim, append(slices.Clip(writer.startedTokens), claim.GetToken())
	return err == nil
}

func (m *chainModel) storeClaim(claim *wire.BackupClaim) bool {
	isNew := claim.Number == uint64(len(m.claims)+1)
	if isNew {
		m.claims = append(m.claims, claim)
	}
	return isNew
}

func (m *chainModel) writeClaim(writer *modelWriter) bool {
	if previous := writer.chain.Claim; previous != nil && !writer.isFull && !slices.Contains(writer.startedTokens, previous.Token) {
		m.t.Fatalf("claim %d follows one of another copy without a takeover", writer.claim.Number)
	}
	if m.random.IntN(8) == 0 {
		m.delayedWrites = append(m.delayedWrites, writer.claim)
		return false
	}
	return m.storeClaim(writer.claim)
}

func (m *chainModel) writeSummary(writer *modelWriter) bool {
	_, precedingSequence := writer.chain.SelectParent(writer.claim, writer.isFull)
	m.readChain(writer)
	err := writer.chain.ConfirmClaim(writer.control, &wire.BackupJobRecord{PrecedingSequence: &precedingSequence}, writer.claim.Sequence)
	// A copy from between the commit of a token and its claim shares the token.
	isNewest := writer.chain.Claim == writer.claim && (m.newest <= precedingSequence || m.newest == writer.claim.Sequence)
	if (err == nil) != isNewest || isNewest && writer.claim.Sequence < m.newest {
		m.t.Fatalf("the confirmation of claim {%v} beside {%v} and backup %d is %v", writer.claim, writer.chain.Claim, m.newest, err)
	} else if isNewest {
		m.newest, m.backupCount = writer.claim.Sequence, m.backupCount+1
	}
	return true
}

// Jobs fail after any step, and half of the schedules copy writers between any two steps.
func TestClaimsOrderWritersInRandomSchedules(t *testing.T) {
	backupCount := 0
	for seed := range uint64(500) {
		m := &chainModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), hasCopies: seed%2 == 0}
		writers := []*modelWriter{{control: &wire.BackupControl{}}}
		for range 300 {
			switch writer, action := writers[m.random.IntN(len(writers))], m.random.IntN(40); {
			case action == 0 && m.hasCopies:
				copied := *writer
				copied.control = proto.CloneOf(writer.control)
				writers = append(writers, &copied)
			case action < 4 && len(m.delayedWrites) > 0:
				m.storeClaim(m.delayedWrites[0])
				m.delayedWrites = m.delayedWrites[1:]
			case action < 6 || len(writer.steps) == 0:
				writer.steps = []func(*modelWriter) bool{m.readChain, m.commitToken, m.writeClaim, m.writeSummary}
				writer.isFull = m.hasCopies && m.random.IntN(8) == 0
			case writer.steps[0](writer):
				writer.steps = writer.steps[1:]
			default:
				writer.steps = nil
			}
		}
		backupCount += m.backupCount
	}
	if backupCount < 5000 {
		t.Fatalf("the schedules have stored %d backups, expected at least 5000", backupCount)
	}
}
