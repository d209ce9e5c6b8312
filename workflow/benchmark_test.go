package workflow

import (
	"fmt"
	"strings"
	"testing"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// BenchmarkStep measures the SDK's share of a step: the conversions of the state, the input, a payload and the output.
func BenchmarkStep(b *testing.B) {
	type scan struct {
		Location string
		Time     int64
	}
	type shipment struct {
		Cents int64
		Scans []scan
	}
	type amount struct{ Cents int64 }
	definition := NewType[shipment]("shipment")
	Handle(definition, NewMethod[amount, amount]("shipment", "charge"), func(step *Step[shipment], input amount) (amount, error) {
		step.State.Cents += input.Cents
		step.Emit("billing", input)
		return amount{step.State.Cents}, nil
	})
	for _, unknownField := range []string{"", `,"DutyBilled":true`} {
		for _, scanCount := range []int{0, 20, 1000} {
			scans := strings.TrimPrefix(strings.Repeat(`,{"Location":"Hamburg Altenwerder","Time":1799403000}`, scanCount), ",")
			task := &keelsonv1.Task{
				Method: "charge", Input: []byte(`{"Cents":500}`), State: fmt.Appendf(nil, `{"Cents":1,"Scans":[%s]%s}`, scans, unknownField),
			}
			b.Run(fmt.Sprintf("scans=%d/unknown=%t", scanCount, unknownField != ""), func(b *testing.B) {
				for b.Loop() {
					if err := definition.executeTask(&execution{task: task}); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
