package loadgen

import (
	"context"
	"strconv"

	"github.com/dilworth-freight/keelson/workflow"
)

// RunWorker runs the workflow types CounterType and ShipmentType until ctx ends.
func (c *Cluster) RunWorker(ctx context.Context) error {
	worker := workflow.NewWorker(workflow.Config{
		Endpoints: c.Endpoints, Token: c.Token,
		CAFile: c.Credentials.CAFile, CertFile: c.Credentials.CertFile, KeyFile: c.Credentials.KeyFile,
	})
	worker.Register(newCounterType(), newShipmentType())
	worker.RegisterSink(shipmentSink, func(context.Context, workflow.Effect) error { return nil })
	return worker.Run(ctx)
}

func newCounterType() *workflow.Type[int64] {
	counter := workflow.NewType[int64](CounterType)
	increment := workflow.NewMethod[struct{}, int64](CounterType, methodIncrement)
	workflow.Handle(counter, increment, func(step *workflow.Step[int64], _ struct{}) (int64, error) {
		step.State++
		return step.State, nil
	})
	schedule := workflow.NewMethod[struct{}, int64](CounterType, methodSchedule)
	workflow.Handle(counter, schedule, func(step *workflow.Step[int64], _ struct{}) (int64, error) {
		step.SetTimer(strconv.FormatUint(step.StepCount(), 10), timerDelay, increment.With(struct{}{}))
		return step.State, nil
	})
	get := workflow.NewMethod[struct{}, int64](CounterType, methodGet)
	workflow.HandleQuery(counter, get, func(count int64, _ struct{}) (int64, error) { return count, nil })
	return counter
}
