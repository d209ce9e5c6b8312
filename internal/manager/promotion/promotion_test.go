package promotion

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestSourceCoversNoCommittedForkThatItLacks(t *testing.T) {
	fork := &wire.Fork{Number: 10, Id: 1}
	for name, test := range map[string]struct {
		sourceForks  []*wire.Fork
		servedNumber uint64
		isCovered    bool
	}{
		"same fork":                       {[]*wire.Fork{fork}, 10, true},
		"fork that has not committed":     {nil, 9, true},
		"committed fork":                  {nil, 10, false},
		"other fork with the same number": {[]*wire.Fork{{Number: 10, Id: 3}}, 10, false},
	} {
		makeAnswer := func(m state.Member, lastNumber, servedNumber uint64, forks []*wire.Fork) view.Answer {
			return view.Answer{Member: m, Response: &wire.ReplicaResponse{
				Type: wire.ResponseType_RESPONSE_TYPE_SEALED, LastNumber: lastNumber, ServedNumber: servedNumber,
				Configuration: &wire.Configuration{Forks: forks},
			}}
		}
		voter := state.Member{Replica: 1}
		a := &view.Attempt{Answers: []view.Answer{
			makeAnswer(voter, 10, test.servedNumber, []*wire.Fork{fork}), makeAnswer(state.Member{Replica: 2}, 20, 20, test.sourceForks),
		}}
		testutil.RequireValue(t, name, MatchCovered(a, &a.Answers[1])(voter), test.isCovered)
	}
}
