package workerhub

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/maintenance"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestMissingRunFunctionIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := &Hub{problems: newProblemTracker(), demands: map[workerDemand]*demandState{}}
		hub.DiscoverHandler("default", "feed", "")
		time.Sleep(maintenance.MissingWorkerDelay)
		hub.DiscoverHandler("default", "feed", "")
		testutil.RequireValue(t, "the problems", strings.Join(hub.problems.describeProblems()[problem.NoWorker], " "),
			`Table "default" has work for the Run function of the workflow type "feed", which has no worker.`)
	})
}
