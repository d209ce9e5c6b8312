package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxPayloadBytes bounds what the CLI reads from a file or a pipe. The cluster enforces the exact limits.
	maxPayloadBytes = 16 << 20
	scanPageSize    = 1000
)

func newGetCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "get PARTITION_KEY [SORT_KEY]",
		Short: "Print an item's value",
		Long:  "Print an item's value and a line feed. The exit code is 3 if the item is absent.",
		Example: `  keelson get shipment-42 status
  keelson get shipment-42 status --json
  keelson get shipment-42 label --raw > label.pdf`,
		Args: requireArguments,
	}
	raw := command.Flags().Bool("raw", false, "write the value's exact bytes, without escaping or a line feed")
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request := &keelsonv1.GetRequest{Table: s.table, PartitionKey: arguments[0], SortKey: getArgument(arguments, 1)}
		reply, err := s.executeRequest(&wire.Request{Get: request})
		if err != nil {
			return err
		}
		response := cmp.Or(reply.Get, &keelsonv1.GetResponse{})
		switch {
		case s.json:
			err = s.printMessage(response)
		case response.Item != nil && *raw:
			_, err = s.writer.Write(response.Item.Value)
		case response.Item != nil:
			err = s.printValue(response.Item.Value)
		}
		if err == nil && response.Item == nil {
			return fmt.Errorf("%w: no item has partition key %q and sort key %q", client.ErrNotFound, request.PartitionKey, request.SortKey)
		}
		return err
	})
	return command
}

// getArgument returns an optional argument, or "".
func getArgument(arguments []string, index int) string {
	if index < len(arguments) {
		return arguments[index]
	}
	return ""
}

// addPayloadFlag adds --file to command, and returns a function that reads the file or else takes inline, which holds
// the optional argument.
func addPayloadFlag(command *cobra.Command, argumentName string, required bool) func(inline []string) ([]byte, error) {
	path := command.Flags().StringP("file", "f", "", "read the exact bytes of "+argumentName+" from this file (- is standard input)")
	return func(inline []string) ([]byte, error) {
		switch {
		case *path != "" && len(inline) > 0:
			return nil, newUsageError("%s and --file exclude each other", argumentName)
		case *path == "" && len(inline) == 0 && required:
			return nil, newUsageError("missing argument %s or flag --file", argumentName)
		case *path == "":
			return []byte(getArgument(inline, 0)), nil
		}
		reader := command.InOrStdin()
		if *path != "-" {
			file, err := os.Open(*path)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			reader = file
		}
		payload, err := io.ReadAll(io.LimitReader(reader, maxPayloadBytes+1))
		if len(payload) > maxPayloadBytes {
			return nil, fmt.Errorf("--file %s has more than %d bytes; the limit of a value is 1 MiB", *path, maxPayloadBytes)
		}
		return payload, err
	}
}

// addWriteFlags adds the flags of a write to command, and returns a function that sends one mutation.
func addWriteFlags(command *cobra.Command) func(s *commandSession, partitionKey, sortKey string, mutation *keelsonv1.Mutation) error {
	requestID := addRequestIDFlag(command)
	expectedVersion := command.Flags().Uint64("if-version", 0, "write only if the item has this version (0: only if it is absent)")
	return func(s *commandSession, partitionKey, sortKey string, mutation *keelsonv1.Mutation) error {
		request := &keelsonv1.WriteRequest{
			Table: s.table, PartitionKey: partitionKey, RequestId: *requestID, Mutations: []*keelsonv1.Mutation{mutation},
		}
		if command.Flags().Changed("if-version") {
			request.Conditions = []*keelsonv1.Condition{{SortKey: sortKey, Version: *expectedVersion}}
		}
		reply, err := s.executeRequest(&wire.Request{Write: request})
		if err != nil {
			return err
		}
		response := cmp.Or(reply.Write, &keelsonv1.WriteResponse{})
		if len(response.Counters) > 0 {
			return s.printResult(response, "%d", response.Counters[0])
		}
		return s.printResult(response, "OK, version %d", response.Version)
	}
}

func addRequestIDFlag(command *cobra.Command) *string {
	return command.Flags().String("request-id", "", "idempotency key: for 24 hours, a repetition returns the first result")
}

func newPutCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "put PARTITION_KEY SORT_KEY [VALUE]",
		Short: "Write an item",
		Example: `  keelson put shipment-42 status "in transit"
  keelson put shipment-42 owner ada --if-version 0
  keelson put shipment-42 event/7 scanned --ttl 90d
  keelson put shipment-42 label --file label.pdf`,
		Args: requireArguments,
	}
	readValue := addPayloadFlag(command, "VALUE", true)
	setExpiry := addExpiryFlags(command)
	write := addWriteFlags(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		value, err := readValue(arguments[2:])
		if err != nil {
			return err
		}
		put := &keelsonv1.Put{SortKey: arguments[1], Value: value}
		if err := setExpiry(put); err != nil {
			return err
		}
		return write(s, arguments[0], put.SortKey, &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: put}})
	})
	return command
}

func newDeleteCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete PARTITION_KEY SORT_KEY",
		Short:   "Delete one item",
		Example: "  keelson delete shipment-42 status",
		Args:    requireArguments,
	}
	write := addWriteFlags(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		deletion := &keelsonv1.Delete{SortKey: arguments[1]}
		return write(s, arguments[0], deletion.SortKey, &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Delete{Delete: deletion}})
	})
	return command
}

func newIncrementCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "incr PARTITION_KEY SORT_KEY [DELTA]",
		Short: "Add DELTA (default 1) to a counter and print the result",
		Example: `  keelson incr depot-7 parcels
  keelson incr depot-7 parcels 12
  keelson incr depot-7 parcels -- -3`,
		Args: requireArguments,
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		return errors.Join(err, errors.New("a negative DELTA follows --, as in: keelson incr depot-7 parcels -- -3"))
	})
	write := addWriteFlags(command)
	increment := &keelsonv1.Increment{Delta: 1}
	command.Flags().Func("ttl", "the counter expires after this `duration`, such as 90d", func(text string) (err error) {
		increment.Ttl, err = parseTTL(text)
		return err
	})
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		increment.SortKey = arguments[1]
		if len(arguments) > 2 {
			var err error
			increment.Delta, err = strconv.ParseInt(arguments[2], 10, 64)
			if err != nil {
				return newUsageError("DELTA %q is not a decimal 64-bit integer", arguments[2])
			}
		}
		return write(s, arguments[0], increment.SortKey, &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: increment}})
	})
	return command
}

func newScanCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "scan PARTITION_KEY",
		Short: "List the items of a partition key in sort key order",
		Long:  "List the items of a partition key in sort key order. Each page of 1,000 items is one snapshot.",
		Example: `  keelson scan shipment-42
  keelson scan shipment-42 --start event/ --end event0 --reverse --limit 20`,
		Args: requireArguments,
	}
	request := &keelsonv1.ScanRequest{}
	command.Flags().StringVar(&request.StartKey, "start", "", "inclusive lower bound of the sort key")
	command.Flags().StringVar(&request.EndKey, "end", "", "exclusive upper bound of the sort key")
	command.Flags().BoolVar(&request.Reverse, "reverse", false, "list in descending order")
	command.Flags().StringVar(&request.PageToken, "page-token", "", "continue after the next_page_token of an earlier --json result")
	limit := command.Flags().Uint32("limit", 0, "maximum number of items (0: all)")
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request.Table = s.table
		request.PartitionKey = arguments[0]
		result := &keelsonv1.ScanResponse{}
		rows := [][]any{{"SORT KEY", "VERSION", "VALUE"}}
		for itemCount, more := 0, true; more; {
			request.Limit = getPageSize(*limit, itemCount)
			reply, err := s.executeRequest(&wire.Request{Scan: request})
			if err != nil {
				return err
			}
			page := cmp.Or(reply.Scan, &keelsonv1.ScanResponse{})
			itemCount += len(page.Items)
			request.PageToken = page.NextPageToken
			result.NextPageToken = page.NextPageToken
			more = page.NextPageToken != "" && getPageSize(*limit, itemCount) > 0
			if s.json {
				result.Items = append(result.Items, page.Items...)
				continue
			}
			for _, item := range page.Items {
				rows = append(rows, []any{item.SortKey, item.Version, string(item.Value)})
			}
			if err := s.printRows(rows); err != nil {
				return err
			}
			rows = nil
		}
		return s.printTable(result, nil)
	})
	return command
}

// getPageSize returns how many results to request after receivedCount of limit. A limit of 0 is unbounded.
func getPageSize(limit uint32, receivedCount int) uint32 {
	if limit == 0 {
		return scanPageSize
	}
	return uint32(min(max(int(limit)-receivedCount, 0), scanPageSize))
}
