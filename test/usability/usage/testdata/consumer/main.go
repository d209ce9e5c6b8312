// Command consumer is built in a module of its own. It runs the main job with the public packages.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/workflow"
)

func main() {
	if err := runJob(context.Background(), strings.Split(os.Args[1], ",")); err != nil {
		log.Fatal(err)
	}
}

func runJob(ctx context.Context, endpoints []string) error {
	store, err := client.New(endpoints)
	if err != nil {
		return err
	}
	defer store.Close()
	if _, err := store.Put(ctx, "shipment-go", "status", []byte("loaded")); err != nil {
		return err
	}
	item, err := store.Get(ctx, "shipment-go", "status")
	if err != nil {
		return err
	}
	charged, err := store.Call(ctx, client.Message{Type: "shipment", ID: "shipment-go", Method: "charge", Input: []byte(`{"cents": 500}`)})
	if err != nil {
		return err
	}

	add := workflow.NewMethod[int, int]("counter", "add")
	counter := workflow.NewType[int]("counter")
	workflow.Handle(counter, add, func(step *workflow.Step[int], delta int) (int, error) {
		step.State += delta
		return step.State, nil
	})
	worker := workflow.NewWorker(workflow.Config{Endpoints: endpoints})
	worker.Register(counter)
	go func() { log.Fatal(worker.Run(ctx)) }()
	total, err := add.Call(ctx, store, "counter-1", 7)
	fmt.Printf("%s %s %d\n", item.Value, charged.Output, total)
	return err
}
