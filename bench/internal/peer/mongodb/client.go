// Package mongodb runs the tracking workloads on a MongoDB replica set, with one document for each partition key.
package mongodb

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	databaseName = "bench"
	// A document has a counter of its writes, and a subdocument that maps sort keys to values.
	versionField, itemsField = "version", "items"
)

// target reports a document's version as that of each of its items, which suits a load that reads only items that every
// write replaces.
type target struct {
	loadgen.UnsupportedTarget
	client *mongo.Client
}

// OpenTarget returns a client with at most connectionCount connections to the primary. Its writes wait for the journals
// of a majority, and its reads are majority reads.
func OpenTarget(endpoints []string, connectionCount int) (loadgen.Target, error) {
	// A retryable write would store a session record, which Keelson's writes without a request ID do not.
	client, err := mongo.Connect(options.Client().SetHosts(endpoints).SetReplicaSet(replicaSetName).SetRetryWrites(false).
		SetMinPoolSize(uint64(connectionCount)).SetMaxPoolSize(uint64(connectionCount)).SetReadConcern(readconcern.Majority()).
		SetWriteConcern(&writeconcern.WriteConcern{W: "majority", Journal: new(true)}))
	if err != nil {
		return nil, fmt.Errorf("create a client of %v: %w", endpoints, err)
	}
	return &target{client: client}, nil
}

func (t *target) getCollection(table string) *mongo.Collection {
	return t.client.Database(databaseName).Collection(table)
}

// findItems returns the items of a document in no order. A nil projection selects all of them.
func (t *target) findItems(ctx context.Context, table, partitionKey string, projection bson.D) ([]*keelsonv1.Item, error) {
	findOptions := options.FindOne()
	if projection != nil {
		findOptions.SetProjection(projection)
	}
	document, err := t.getCollection(table).FindOne(ctx, bson.D{{Key: "_id", Value: partitionKey}}, findOptions).Raw()
	if errors.Is(err, mongo.ErrNoDocuments) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	elements, err := document.Lookup(itemsField).Document().Elements()
	items := make([]*keelsonv1.Item, len(elements))
	for index, element := range elements {
		_, value := element.Value().Binary()
		items[index] = &keelsonv1.Item{SortKey: element.Key(), Value: value, Version: getVersion(document)}
	}
	return items, err
}

func getVersion(document bson.Raw) uint64 { return uint64(document.Lookup(versionField).AsInt64()) }

func (t *target) Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	projection := bson.D{{Key: versionField, Value: 1}, {Key: itemsField + "." + request.GetSortKey(), Value: 1}}
	items, err := t.findItems(ctx, request.GetTable(), request.GetPartitionKey(), projection)
	if len(items) == 0 {
		return &keelsonv1.GetResponse{}, err
	}
	return &keelsonv1.GetResponse{Item: items[0]}, err
}

// Scan selects the range in the client, because the server reads the whole document in any case.
func (t *target) Scan(ctx context.Context, request *keelsonv1.ScanRequest) (*keelsonv1.ScanResponse, error) {
	items, err := t.findItems(ctx, request.GetTable(), request.GetPartitionKey(), nil)
	items = slices.DeleteFunc(items, func(item *keelsonv1.Item) bool {
		return item.SortKey < request.GetStartKey() || item.SortKey >= request.GetEndKey()
	})
	slices.SortFunc(items, func(a, b *keelsonv1.Item) int { return strings.Compare(a.SortKey, b.SortKey) })
	if request.GetReverse() {
		slices.Reverse(items)
	}
	return &keelsonv1.ScanResponse{Items: items[:min(len(items), int(request.GetLimit()))]}, err
}

func (t *target) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	var fields bson.D
	for _, mutation := range request.GetMutations() {
		put := mutation.GetPut()
		if put == nil || len(request.GetConditions()) > 0 {
			return nil, fmt.Errorf("a write with a condition or a mutation other than a put: %w", errors.ErrUnsupported)
		}
		fields = append(fields, bson.E{Key: itemsField + "." + put.GetSortKey(), Value: put.GetValue()})
	}
	version := bson.D{{Key: versionField, Value: 1}}
	document, err := t.getCollection(request.GetTable()).FindOneAndUpdate(ctx, bson.D{{Key: "_id", Value: request.GetPartitionKey()}},
		bson.D{{Key: "$set", Value: fields}, {Key: "$inc", Value: version}},
		options.FindOneAndUpdate().SetUpsert(true).SetReturnDocument(options.After).SetProjection(version)).Raw()
	if err != nil {
		return nil, err
	}
	return &keelsonv1.WriteResponse{Version: getVersion(document)}, nil
}

func (t *target) Close() error { return t.client.Disconnect(context.Background()) }
