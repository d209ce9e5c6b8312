package isolation

import (
	"crypto/rand"
	"errors"
	"net"
	"net/http"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	mebibyte = 1 << 20
	// maxWriteElements is the limit of the mutations, and of the conditions, of one write.
	maxWriteElements = 1000
	// floodCallerCount saturates the nodes with small requests.
	floodCallerCount = 2048
	// The items of one key fill a page.
	pageItemCount, pageValueBytes = 850, 5000
)

var abusers = []abuser{
	{"hot-key", "2,048 callers increment one counter", func(a *abuse) error { return a.incrementCounter(a.table) }},
	{"hot-key-same-table", "the same, in the victim's table", func(a *abuse) error { return a.incrementCounter(victimTable) }},
	{"small-reads", "2,048 callers get small items", func(a *abuse) error { return a.getItems(floodCallerCount, 1000, 100) }},
	{"small-writes", "2,048 callers put items of 512 B", func(a *abuse) error { return a.putItems(floodCallerCount, 100_000, 512) }},
	{"retry-storm", "30,000 callers do so, and repeat each failure", func(a *abuse) error { return a.putItems(30_000, 100_000, 512) }},
	{"large-reads", "64 callers get items of 1 MiB", func(a *abuse) error { return a.getItems(64, 24, mebibyte) }},
	{"large-writes", "64 callers put items of 1 MiB", func(a *abuse) error { return a.putItems(64, 200, mebibyte) }},
	{"large-scans", "8 callers scan pages of 4 MiB", func(a *abuse) error { return a.scanPages(8, 8) }},
	{"cold-scans", "500 callers scan pages of 4 MiB from the disk", func(a *abuse) error { return a.scanPages(500, 100) }},
	{"cold-reads", "2,048 callers get items of 5 KB from the disk", (*abuse).getColdItems},
	{"many-mutations", "64 callers write 1,000 items at a time", (*abuse).writeManyItems},
	{"many-conditions", "8 callers send writes with 1,000 conditions on items of 256 KiB", (*abuse).checkManyConditions},
	{"unread-responses", "2,000 connections ask for a page of 4 MiB and never read", (*abuse).leaveResponsesUnread},
	{"idle-connections", "6,000 connections to the HTTP ports send nothing", (*abuse).openIdleConnections},
	{"new-clients", "64 callers create a client for each get", (*abuse).createClients},
	{"table-churn", "one caller creates tables, writes 50,000 items to each and drops it", (*abuse).createAndDropTables},
	{"http-reads", "512 callers get small items over HTTP", (*abuse).getOverHTTP},
	{"workflow-calls", "2,048 callers run steps", (*abuse).callWorkflows},
	{"slow-calls", "400 calls with inputs of 1 MB take 2 s each", (*abuse).callSlowHandlers},
	{"nested-calls", "2,048 callers' handlers call a workflow of their own type, with 100 KB", (*abuse).callFromHandlers},
	{"swapped-sends", "256 callers send messages with type and ID swapped", (*abuse).sendSwappedMessages},
	{"large-messages", "messages of 150 KB wait for handlers that take 500 ms", (*abuse).sendLargeMessages},
	{"one-receiver", "100,000 workflows send messages to one", (*abuse).sendToOneReceiver},
	{"message-loop", "each message of 10,000 workflows sends another", (*abuse).startMessageLoops},
	{"timer-loop", "each timer of 10,000 workflows sets another that is due at once", (*abuse).startTimerLoops},
	{"hanging-sink", "256 callers' steps emit effects of 4 KB to a sink that hangs", (*abuse).emitToHangingSink},
	{"paging-handlers", "8 handlers page through 500,000 items", (*abuse).pageInHandlers},
	{"handler-reads", "400 handlers get items of 1 MiB", (*abuse).getInHandlers},
	{"exiting-worker", "messages end their worker, which restarts at once", (*abuse).restartExitingWorker},
}

// makeValue returns incompressible bytes.
func makeValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	rand.Read(value)
	return value
}

func (a *abuse) incrementCounter(table string) error {
	return a.startCallers(floodCallerCount, func(store *client.Client, _ int) error {
		return getError(store.SelectTable(table).Increment(a.ctx, "hot", "counter", 1))
	})
}

func (a *abuse) getItems(callerCount, keyCount, valueBytes int) error {
	return errors.Join(a.writeItems(keyCount, 1, valueBytes), a.startCallers(callerCount, func(store *client.Client, sequence int) error {
		return getError(store.Get(a.ctx, formatKey(sequence%keyCount), formatKey(0)))
	}))
}

func (a *abuse) putItems(callerCount, keyCount, valueBytes int) error {
	value := makeValue(valueBytes)
	return a.startCallers(callerCount, func(store *client.Client, sequence int) error {
		return getError(store.Put(a.ctx, formatKey(sequence%keyCount), "", value))
	})
}

func (a *abuse) scanPages(callerCount, keyCount int) error {
	err := a.writeItems(keyCount, pageItemCount, pageValueBytes)
	return errors.Join(err, a.startCallers(callerCount, func(store *client.Client, sequence int) error {
		return getError(store.Scan(a.ctx, formatKey(sequence%keyCount), client.ScanOptions{}))
	}))
}

func (a *abuse) getColdItems() error {
	const keyCount = 151
	err := a.writeItems(keyCount, pageItemCount, pageValueBytes)
	return errors.Join(err, a.startCallers(floodCallerCount, func(store *client.Client, sequence int) error {
		return getError(store.Get(a.ctx, formatKey(sequence%keyCount), formatKey(sequence%pageItemCount)))
	}))
}

func (a *abuse) writeManyItems() error {
	value := makeValue(16)
	return a.startCallers(64, func(store *client.Client, sequence int) error {
		return getError(store.Write(a.ctx, makeWrite(sequence%1000, 0, maxWriteElements, value)))
	})
}

func (a *abuse) checkManyConditions() error {
	write := makeWrite(0, maxWriteElements, maxWriteElements+1, nil)
	err := a.writeItems(1, maxWriteElements, mebibyte/4)
	for item, scanErr := range a.clients[0].ScanAll(a.ctx, write.PartitionKey, client.ScanOptions{}) {
		err = errors.Join(err, scanErr)
		write.Conditions = append(write.Conditions, client.Condition{SortKey: formatKey(len(write.Conditions)), Version: item.Version})
	}
	return errors.Join(err, a.startCallers(8, func(store *client.Client, _ int) error { return getError(store.Write(a.ctx, write)) }))
}

func (a *abuse) leaveResponsesUnread() error {
	const keyCount = 24
	layout, err := a.clients[0].GetLayout(a.ctx)
	nodes, nodesErr := a.clients[0].GetAdmin().ListNodes(a.ctx, &keelsonv1.ListNodesRequest{})
	if err := errors.Join(err, nodesErr, a.writeItems(keyCount, pageItemCount, pageValueBytes)); err != nil {
		return err
	}
	addresses := map[string]string{}
	for _, node := range nodes.Nodes {
		addresses[node.Name] = node.Address
	}
	config := transport.Config{Hello: func() *wire.Hello { return &wire.Hello{Role: wire.Role_ROLE_CLIENT} }}
	return a.startCallers(2000, func(_ *client.Client, sequence int) error {
		key := formatKey(sequence % keyCount)
		index := layout.FindPartitionIndex(key)
		conn, err := transport.Dial(a.ctx, addresses[layout.Routes[index].Primary], config)
		if err != nil {
			return err
		}
		defer conn.Close()
		conn.Send(wire.FrameType_FRAME_TYPE_REQUEST, &wire.Request{
			Id: 1, Partition: uint64(id.MakePartition(id.Table(layout.TableID), uint32(index))),
			Scan: &keelsonv1.ScanRequest{Table: a.table, PartitionKey: key},
		})
		<-a.ctx.Done()
		return nil
	})
}

func (a *abuse) openIdleConnections() error {
	var dialer net.Dialer
	return a.startCallers(6000, func(_ *client.Client, sequence int) error {
		conn, err := dialer.DialContext(a.ctx, "tcp", a.httpEndpoints[sequence%len(a.httpEndpoints)])
		if err != nil {
			return err
		}
		_, _ = conn.Read(make([]byte, 1)) // This returns when the node closes the connection.
		return conn.Close()
	})
}

func (a *abuse) createClients() error {
	return a.startCallers(64, func(_ *client.Client, sequence int) error {
		store, err := client.New(a.endpoints, client.WithTable(a.table))
		if err != nil {
			return err
		}
		return errors.Join(getError(store.Get(a.ctx, formatKey(sequence), "")), store.Close())
	})
}

func (a *abuse) createAndDropTables() error {
	return a.startCallers(1, func(store *client.Client, _ int) error {
		// The benchmark drops a.table, so this must be another.
		table, value := a.table+"-temporary", makeValue(100)
		_, err := store.GetAdmin().CreateTable(a.ctx, &keelsonv1.CreateTableRequest{Name: table, PartitionCount: partitionCount})
		for index := 0; index < 50 && err == nil; index++ {
			_, err = store.SelectTable(table).Write(a.ctx, makeWrite(index, 0, maxWriteElements, value))
		}
		return errors.Join(err, getError(store.GetAdmin().DropTable(a.ctx, &keelsonv1.DropTableRequest{Table: table})))
	})
}

func (a *abuse) getOverHTTP() error {
	const callerCount = 512
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: callerCount}}
	var gateways []keelsonv1connect.StoreServiceClient
	for _, address := range a.httpEndpoints {
		gateways = append(gateways, keelsonv1connect.NewStoreServiceClient(httpClient, "http://"+address))
	}
	return a.startCallers(callerCount, func(_ *client.Client, sequence int) error {
		return getError(gateways[sequence%len(gateways)].Get(a.ctx, &keelsonv1.GetRequest{Table: a.table, PartitionKey: formatKey(sequence % 1000)}))
	})
}
