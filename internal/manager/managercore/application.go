package managercore

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// application is the Member as a consensus.Application.
type application struct{ *Member }

func (a application) Restore(group *wire.Group, snapshot []byte) error {
	a.state = state.NewState(state.Identity{
		ClusterID: group.ClusterId, Generation: id.Generation(group.Generation), Rebuilt: group.Rebuilt,
	})
	a.nodes = nodeList{}
	if len(snapshot) == 0 {
		return nil
	}
	defer a.storeCommittedVersion()
	return a.state.Restore(snapshot)
}

func (a application) CaptureState() func() []byte {
	captured := a.state.Capture()
	return func() []byte {
		snapshot, err := captured.Encode()
		if err != nil {
			panic(fmt.Sprintf("serialize the manager's state: %v", err))
		}
		return snapshot
	}
}

func (a application) Apply(command []byte) error {
	a.hasNewInput = true
	defer a.storeCommittedVersion()
	return a.state.Apply(command)
}

func (a application) StartLeading(term uint64) { a.startLeading(term) }

func (a application) StopLeading() { a.stopLeading() }

func (a application) CountNodes() int { return len(a.getNodes().sorted) }
