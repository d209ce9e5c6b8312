package mongodb

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/dilworth-freight/keelson/bench/internal/peer"
)

const replicaSetName = "bench"

// FormatArguments returns the arguments of the mongod that listens on address. Its cache has at least 256 MiB.
func FormatArguments(address, directory string, cacheMiB int64) []string {
	const oplogMiB = "990" // The smallest default; the default is 5% of the free disk space.
	host, port, _ := net.SplitHostPort(address)
	return []string{
		"--replSet", replicaSetName, "--bind_ip", host, "--port", port, "--nounixsocket", "--dbpath", directory, "--quiet",
		"--wiredTigerCacheSizeGB", strconv.FormatFloat(float64(cacheMiB)/1024, 'f', -1, 64), "--oplogSize", oplogMiB,
		// Under overload, the log of slow operations would add to it.
		"--slowOpSampleRate", "0",
		"--setParameter", "shutdownTimeoutMillisForSignaledShutdown=0",
	}
}

// PrepareReplicaSet creates the replica set unless it exists, and waits until all members have stored a write.
func PrepareReplicaSet(ctx context.Context, endpoints []string) error {
	const alreadyInitializedCode = 23
	var members []bson.M
	for index, endpoint := range endpoints {
		members = append(members, bson.M{"_id": index, "host": endpoint})
	}
	retry := peer.ClientFlags{AttemptTimeout: 15 * time.Second}
	err := retry.RetryAttempts(ctx, func(ctx context.Context) error {
		err := runCommand(ctx, options.Client().SetHosts(endpoints[:1]).SetDirect(true), "admin",
			bson.D{{Key: "replSetInitiate", Value: bson.M{"_id": replicaSetName, "members": members}}})
		if commandErr, found := errors.AsType[mongo.CommandError](err); found && commandErr.HasErrorCode(alreadyInitializedCode) {
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("initiate the replica set of %v: %w", endpoints, err)
	}
	memberIndex := 0
	retry.AttemptTimeout = 3 * time.Second
	return retry.RetryAttempts(ctx, func(ctx context.Context) error {
		// This saves the election timeout. It fails on a member that lags, and the insert then fails too.
		memberIndex = (memberIndex + 1) % len(endpoints)
		member := options.Client().SetHosts(endpoints[memberIndex:][:1]).SetDirect(true)
		_ = runCommand(ctx, member, "admin", bson.D{{Key: "replSetStepUp", Value: 1}})
		return runCommand(ctx, options.Client().SetHosts(endpoints).SetReplicaSet(replicaSetName), databaseName, bson.D{
			{Key: "insert", Value: "starts"}, {Key: "documents", Value: bson.A{bson.M{}}}, {Key: "writeConcern", Value: bson.M{"w": len(endpoints)}},
		})
	})
}

func runCommand(ctx context.Context, clientOptions *options.ClientOptions, database string, command bson.D) error {
	client, err := mongo.Connect(clientOptions)
	if err != nil {
		return err
	}
	return errors.Join(client.Database(database).RunCommand(ctx, command).Err(), client.Disconnect(ctx))
}
