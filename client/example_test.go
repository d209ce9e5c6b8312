package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/dilworth-freight/keelson/client"
)

// This example changes a shipment's status only if no other writer has changed it since the read.
func ExampleClient_Write() {
	c, err := client.New([]string{"127.0.0.1:7410"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()

	status, err := c.Get(ctx, "shipment-42", "status")
	if err != nil {
		fmt.Println(err)
		return
	}
	write := client.Write{
		PartitionKey: "shipment-42",
		RequestID:    "scan-8817",
		Conditions:   []client.Condition{{SortKey: "status", Version: status.Version}},
		Mutations:    []client.Mutation{client.Put("status", []byte("delivered")), client.Increment("scans", 1)},
	}
	result, err := c.Write(ctx, write)
	if client.IsOutcomeUnknown(err) {
		// The request ID makes this return the first result if there is one.
		result, err = c.Write(ctx, write)
	}
	switch {
	case errors.Is(err, client.ErrConditionFailed):
		fmt.Println("another writer changed the status")
	case err != nil:
		fmt.Println(err)
	default:
		fmt.Println("version", result.Version, "scans", result.Counters[0])
	}
}
