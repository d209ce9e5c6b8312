package loadgen

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow"
)

// ShipmentType is the workflow type that the workload shipment-steps calls.
const ShipmentType = reservedPrefix + "bench-shipment"

const (
	// methodCreate and methodUpdate increment the shipment's event count and return it.
	methodCreate = "create"
	methodUpdate = "update"
	methodNotify = "notify"
	shipmentSink = reservedPrefix + "bench-billing"

	effectFraction, timerFraction, messageFraction = 0.15, 0.10, 0.05

	shipmentEventSize = 200
	// legSize is the approximate size of a shipmentLeg in JSON.
	legSize = 128
)

type shipmentLeg struct {
	Location, Carrier, Reference string
	ArrivalTime                  int64
	Cents                        int
}

type shipmentState struct {
	EventCount, MessageCount int64
	Legs                     []shipmentLeg
}

// shipmentInput selects the work of one step besides its event.
type shipmentInput struct {
	StateSize       int    `json:",omitempty"`
	Emit, SetsTimer bool   `json:",omitempty"`
	Receiver        string `json:",omitempty"`
}

// stepsWorkload runs steps of workflows with a realistic state, and checks that each is applied exactly once.
type stepsWorkload struct {
	counterWorkload
	popularity *zipf
}

func newStepsWorkload(parameters Parameters) Workload {
	const exponent = 0.6
	return &stepsWorkload{*newCounterWorkload(parameters, nil, ClassStep), newZipf(parameters.KeyCount, exponent)}
}

// preloadKey creates a state whose size is log-uniform from half to twice ValueSize.
func (s *stepsWorkload) preloadKey(ctx context.Context, w *worker, index uint64) error {
	size := float64(s.ValueSize) / 2 * math.Pow(4, w.random.Float64())
	return s.callStep(ctx, w, index, methodCreate, shipmentInput{StateSize: int(size)})
}

// drawIndex gives the popularity of each OwnerCount consecutive ranks to the owned workflow among them.
func (s *stepsWorkload) drawIndex(random *rand.Rand) uint64 {
	ownerCount := max(s.OwnerCount, 1)
	for {
		if index := s.popularity.drawRank(random)/ownerCount*ownerCount + s.OwnerIndex; index < s.KeyCount {
			return index
		}
	}
}

func (s *stepsWorkload) executeOperation(ctx context.Context, w *worker) (Class, error) {
	input := shipmentInput{Emit: w.random.Float64() < effectFraction, SetsTimer: w.random.Float64() < timerFraction}
	if w.random.Float64() < messageFraction {
		input.Receiver = s.formatKey(s.drawIndex(w.random))
	}
	return ClassStep, s.callStep(ctx, w, s.drawIndex(w.random), methodUpdate, input)
}

func (s *stepsWorkload) callStep(ctx context.Context, w *worker, index uint64, method string, input shipmentInput) error {
	encoded, err := json.Marshal(input)
	if err != nil {
		return err
	}
	return s.applyIncrement(index, func(key string) (int64, error) {
		request := &keelsonv1.CallRequest{Table: s.Table, Type: ShipmentType, Id: key, Method: method, Input: encoded}
		return callForInteger(ctx, w.target, request)
	})
}

func drawLegs(stateSize int) []shipmentLeg {
	legs := make([]shipmentLeg, max(stateSize/legSize, 1))
	for index := range legs {
		legs[index] = shipmentLeg{
			Location: fmt.Sprintf("depot-%05d", rand.IntN(100_000)), Carrier: fmt.Sprintf("carrier-%02d", rand.IntN(100)),
			Reference:   fmt.Sprintf("%016x%04x", rand.Uint64(), rand.IntN(1<<16)),
			ArrivalTime: 1.8e9 + rand.Int64N(1e7), Cents: rand.IntN(100_000),
		}
	}
	return legs
}

// drawEventValue returns printable bytes, of which half are compressible.
func drawEventValue() []byte {
	var random [shipmentEventSize / 2 * 3 / 4]byte
	for index := range random {
		random[index] = byte(rand.Uint32())
	}
	value := base64.StdEncoding.AppendEncode(make([]byte, 0, shipmentEventSize), random[:])
	for len(value) < shipmentEventSize {
		value = append(value, compressibleText[:min(len(compressibleText), shipmentEventSize-len(value))]...)
	}
	return value
}

func newShipmentType() *workflow.Type[shipmentState] {
	type step = workflow.Step[shipmentState]
	shipment := workflow.NewType[shipmentState](ShipmentType)
	notify := workflow.NewMethod[struct{}, struct{}](ShipmentType, methodNotify)
	workflow.Handle(shipment, notify, func(s *step, _ struct{}) (struct{}, error) {
		s.State.MessageCount++
		return struct{}{}, nil
	})
	create := workflow.NewMethod[shipmentInput, int64](ShipmentType, methodCreate)
	workflow.Handle(shipment, create, func(s *step, input shipmentInput) (int64, error) {
		s.State.EventCount++
		s.State.Legs = drawLegs(input.StateSize)
		return s.State.EventCount, nil
	})
	update := workflow.NewMethod[shipmentInput, int64](ShipmentType, methodUpdate)
	workflow.Handle(shipment, update, func(s *step, input shipmentInput) (int64, error) {
		if len(s.State.Legs) == 0 {
			return 0, nil // The preloaded state is lost. The caller reports a count of 0 as a wrong answer.
		}
		s.State.EventCount++
		s.PutItem(formatEventKey(uint64(s.State.EventCount)), drawEventValue())
		if input.Emit {
			s.Emit(shipmentSink, s.State.EventCount)
		}
		if input.SetsTimer {
			s.SetTimer("deadline", time.Hour, notify.With(struct{}{}))
		}
		if input.Receiver != "" {
			s.Send(input.Receiver, notify.With(struct{}{}))
		}
		return s.State.EventCount, nil
	})
	return shipment
}
