package promises

import (
	"fmt"
	"slices"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const zoneCount = 3

// zoneScenarios require progress of every key without a whole zone, wherever splits and balancing have put its replicas.
var zoneScenarios = []scenario{
	{"power loss of a zone", func(f *fixture) {
		servers := f.listZoneServers(f.chooseZone())
		f.faults.CutPowerWithRandomLoss(servers...)
		f.holdFault()
		f.StartProcesses(servers...)
	}},
	{"isolated zone", func(f *fixture) {
		f.Isolate(f.listZoneServers(f.chooseZone())...)
		f.holdFault()
		f.HealNetwork()
	}},
	{"wiped zone", func(f *fixture) {
		servers := f.listZoneServers(f.chooseZone())
		f.Kill(servers...)
		f.holdFault()
		for _, server := range servers {
			f.WipeData(server)
		}
		f.StartProcesses(servers...)
	}},
	{"loss of the primary zone", (*fixture).losePrimaryZone},
}

func (f *fixture) chooseZone() string { return fmt.Sprint("zone-", f.Random.IntN(zoneCount)) }

func (f *fixture) listZoneServers(zone string) []*harness.Process {
	return slices.DeleteFunc(f.listServers(), func(server *harness.Process) bool { return server.Zone != zone })
}

// losePrimaryZone requires that the primaries move to their zone, leave it during its outage, and return.
func (f *fixture) losePrimaryZone() {
	zone := f.chooseZone()
	servers := f.listZoneServers(zone)
	f.runCommand("table", "set", resizedTable, "--primary-zone", zone)
	waitForPrimaries := func() {
		f.WaitUntil(repairTimeout, "the primaries of table "+resizedTable+" are in "+zone, func() error {
			for name, description := range f.describePartitions() {
				isLocalPrimary := func(replica *keelsonv1.ReplicaInfo) bool { return replica.Role == "primary" && replica.Zone == zone }
				if name.table == resizedTable && !slices.ContainsFunc(description.Replicas, isLocalPrimary) {
					return fmt.Errorf("a partition is {%v}", description)
				}
			}
			return nil
		})
	}
	waitForPrimaries()
	f.Pause(servers...)
	f.holdFault()
	f.Resume(servers...)
	waitForPrimaries()
}
