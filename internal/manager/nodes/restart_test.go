package nodes

import (
	"testing"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestIsMarkCurrent(t *testing.T) {
	for name, test := range map[string]struct {
		admitted, marked, activated []uint64
		expected                    bool
	}{
		"crash":                              {[]uint64{1, 2}, []uint64{2, 9}, []uint64{1, 2}, true},
		"crash before the activation":        {[]uint64{1, 2, 3}, []uint64{2, 3, 9}, []uint64{1, 2}, true},
		"crash before the admission":         {[]uint64{1, 2}, []uint64{2, 3, 9}, []uint64{1, 2}, true},
		"manager rebuild":                    {[]uint64{0}, []uint64{2, 9}, []uint64{1, 2}, false},
		"crash after a manager rebuild":      {[]uint64{0, 2}, []uint64{2, 9}, []uint64{1, 2}, true},
		"reboot":                             {[]uint64{1, 2}, []uint64{9}, []uint64{1, 2}, false},
		"process of an earlier release":      {[]uint64{2, 3}, []uint64{2, 9}, []uint64{2, 3}, false},
		"process on another machine":         {[]uint64{2, 3}, []uint64{2, 9}, []uint64{2}, false},
		"the same, and an unanswered start":  {[]uint64{2, 3, 4}, []uint64{2, 4, 9}, []uint64{2}, false},
		"the same, and an activated process": {[]uint64{2, 3, 4}, []uint64{2, 4, 9}, []uint64{2, 4}, true},
	} {
		heartbeat := &wire.Heartbeat{Incarnation: 9, MarkedIncarnations: test.marked, ActivatedIncarnations: test.activated}
		if actual := isMarkCurrent(&wire.NodeRecord{EarlierIncarnations: test.admitted}, heartbeat); actual != test.expected {
			t.Errorf("%s: isMarkCurrent is %v, expected %v", name, actual, test.expected)
		}
	}
}
