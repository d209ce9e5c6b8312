package promotion

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestDecideWait(t *testing.T) {
	const startTime, second = 100 * time.Second, time.Second
	exact, absent, removed := Voter{Log: LogCovered}, Voter{Log: LogAbsent}, Voter{Log: LogRemoved}
	suspected := Voter{Log: LogCovered, Doubt: wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED}
	silent := Voter{Log: LogUnknown, ReturnTime: view.Never}
	makeUnproven := func(waitEnd time.Duration) Voter {
		return Voter{Log: LogCovered, Doubt: wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN, RestartWaitEnd: waitEnd}
	}
	makeReturned := func(returnTime time.Duration) Voter { return Voter{Log: LogUnknown, ReturnTime: returnTime} }
	unproven := makeUnproven(120 * second)
	for name, test := range map[string]struct {
		voters, jointVoters []Voter
		deadline            time.Duration
		holderIndexes       []id.Node
		needsFork           bool
	}{
		"exact quorum":                {[]Voter{exact, exact, silent}, nil, view.Never, nil, false},
		"exact quorum beside removal": {[]Voter{exact, exact, removed}, nil, view.Never, nil, false},
		"unproven":                    {[]Voter{exact, unproven, silent}, nil, 120 * second, []id.Node{2}, true},
		"unproven long ago":           {[]Voter{exact, makeUnproven(second), silent}, nil, 103 * second, []id.Node{2}, true},
		"later of two unproven": {
			[]Voter{makeUnproven(110 * second), unproven, silent}, nil, 120 * second, []id.Node{2}, true,
		},
		"unproven outside the quorum": {
			[]Voter{exact, exact, unproven, makeUnproven(110 * second), silent}, nil, 110 * second, []id.Node{4}, true,
		},
		"suspected":                    {[]Voter{exact, suspected, silent}, nil, NoDeadline, []id.Node{2}, true},
		"suspected and returned":       {[]Voter{exact, suspected, makeReturned(startTime)}, nil, NoDeadline, []id.Node{2}, true},
		"suspected outside the quorum": {[]Voter{exact, exact, exact, suspected, silent}, nil, view.Never, nil, false},
		"unproven replaces suspected": {
			[]Voter{exact, exact, unproven, suspected, silent}, nil, 120 * second, []id.Node{4}, true,
		},
		"suspected awaits every voter": {
			[]Voter{exact, exact, suspected, silent, silent}, nil, NoDeadline, []id.Node{3, 4}, true,
		},
		"all suspected":          {[]Voter{suspected, suspected, suspected}, nil, view.Never, nil, false},
		"only replica":           {[]Voter{suspected}, nil, view.Never, nil, false},
		"suspected with absence": {[]Voter{exact, suspected, absent}, nil, view.Never, nil, false},
		"suspected with removal": {[]Voter{exact, suspected, removed}, nil, view.Never, nil, true},
		"early return":           {[]Voter{exact, unproven, makeReturned(110 * second)}, nil, 120 * second, []id.Node{2}, true},
		"return before the end":  {[]Voter{exact, unproven, makeReturned(119 * second)}, nil, 122 * second, []id.Node{2}, true},
		"return in a crash loop": {[]Voter{exact, unproven, makeReturned(122 * second)}, nil, 123 * second, []id.Node{2}, true},
		"joint voters in doubt": {
			[]Voter{exact, exact, silent}, []Voter{exact, suspected, silent}, NoDeadline, []id.Node{2}, true,
		},
		"holder in both sets": {
			[]Voter{exact, unproven, silent}, []Voter{exact, unproven, silent}, 120 * second, []id.Node{2}, true,
		},
	} {
		for _, voters := range [][]Voter{test.voters, test.jointVoters} {
			for index := range voters {
				voters[index].Member.Node = id.Node(index)
			}
		}
		wait := DecideWait(startTime, test.voters, test.jointVoters)
		isHolder := func(holder state.Member, index id.Node) bool { return holder.Node == index }
		if wait.Deadline != test.deadline || !slices.EqualFunc(wait.Holders, test.holderIndexes, isHolder) ||
			wait.NeedsFork != test.needsFork {
			t.Errorf("%s: the wait is %+v, expected the deadline %v, the holders %v and NeedsFork %v",
				name, wait, test.deadline, test.holderIndexes, test.needsFork)
		}
	}
}
