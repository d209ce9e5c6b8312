package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
)

const (
	pollInterval = 20 * time.Millisecond
	// adminAttemptTimeout limits one admin call through one node, which may be isolated.
	adminAttemptTimeout = time.Second
	// primaryReturnTimeout exceeds the 45 s for which the manager lets a restarted node with a penalty await its primaries.
	primaryReturnTimeout = time.Minute
)

// httpClient ignores proxy variables, and keeps no connection that a fault could have broken.
var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// WaitUntil polls check until it returns nil. After timeout it fails the test with the last error.
func (c *Cluster) WaitUntil(timeout time.Duration, description string, check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.logClusterState()
			c.t.Fatalf("waited %v until %s: %v", timeout, description, err)
		}
		time.Sleep(pollInterval)
	}
}

// logClusterState logs what the manager knows, as evidence for a timeout.
func (c *Cluster) logClusterState() {
	c.t.Helper()
	status, err := TryAdmin(c, keelsonv1connect.AdminServiceClient.GetStatus, &keelsonv1.GetStatusRequest{})
	c.Logf("timeout; status {%v}, error %v", status, err)
	if err != nil {
		return
	}
	nodes, _ := TryAdmin(c, keelsonv1connect.AdminServiceClient.ListNodes, &keelsonv1.ListNodesRequest{})
	for _, node := range nodes.GetNodes() {
		c.Logf("node {%v}", node)
	}
	operations, _ := TryAdmin(c, keelsonv1connect.AdminServiceClient.ListOperations, &keelsonv1.ListOperationsRequest{})
	c.Logf("operations {%v}", operations)
	for index := range min(c.options.PartitionCount, defaultPartitionCount) {
		request := &keelsonv1.DescribePartitionRequest{Partition: uint32(index)}
		description, _ := TryAdmin(c, keelsonv1connect.AdminServiceClient.DescribePartition, request)
		c.Logf("partition {%v}", description)
	}
}

// NewAdminClient returns a client of the admin API that calls node.
func NewAdminClient(node *Process) keelsonv1connect.AdminServiceClient {
	return keelsonv1connect.NewAdminServiceClient(node.credentials.httpClient, node.GetURL())
}

// AdminMethod is a method expression such as keelsonv1connect.AdminServiceClient.GetStatus.
type AdminMethod[Request, Response any] func(keelsonv1connect.AdminServiceClient, context.Context, *Request) (*Response, error)

// TryAdmin calls method through each running node in turn, until one returns a result or a definite error.
func TryAdmin[Request, Response any](c *Cluster, method AdminMethod[Request, Response], request *Request) (*Response, error) {
	err := errors.New("no node is running")
	nodes := c.ListNodes()
	for range nodes {
		node := nodes[int(c.adminNodeIndex.Load())%len(nodes)]
		if node.IsRunning() && !node.isPaused.Load() {
			ctx, cancel := context.WithTimeout(context.Background(), adminAttemptTimeout)
			var response *Response
			response, err = method(NewAdminClient(node), ctx, request)
			cancel()
			if err == nil {
				return response, nil
			}
			if !isTransient(err) {
				return nil, err
			}
		}
		c.adminNodeIndex.Add(1)
	}
	return nil, err
}

func isTransient(err error) bool {
	transientCodes := []connect.Code{connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeUnknown}
	return slices.Contains(transientCodes, connect.CodeOf(err))
}

// CallAdmin repeats TryAdmin until it succeeds, for at most RecoveryTimeout. The call must be idempotent.
func CallAdmin[Request, Response any](c *Cluster, method AdminMethod[Request, Response], request *Request) *Response {
	c.t.Helper()
	var response *Response
	c.WaitUntil(RecoveryTimeout, fmt.Sprintf("%T succeeds", request), func() (err error) {
		response, err = TryAdmin(c, method, request)
		return err
	})
	return response
}

// CreateTable creates a table that does not exist yet. Unlike CallAdmin, it accepts that an attempt which timed out has
// created it.
func CreateTable(c *Cluster, request *keelsonv1.CreateTableRequest) {
	c.t.Helper()
	for _, table := range CallAdmin(c, keelsonv1connect.AdminServiceClient.ListTables, &keelsonv1.ListTablesRequest{}).Tables {
		if table.Name == request.Name {
			c.t.Fatalf("table %q already exists", request.Name)
		}
	}
	c.WaitUntil(RecoveryTimeout, fmt.Sprintf("table %q exists", request.Name), func() error {
		_, err := TryAdmin(c, keelsonv1connect.AdminServiceClient.CreateTable, request)
		if connect.CodeOf(err) == connect.CodeAlreadyExists {
			return nil
		}
		return err
	})
}

// DropTable drops a table that exists. It sets request.TableId, which the HTTP port requires.
func DropTable(c *Cluster, request *keelsonv1.DropTableRequest) {
	c.t.Helper()
	for _, table := range CallAdmin(c, keelsonv1connect.AdminServiceClient.ListTables, &keelsonv1.ListTablesRequest{}).Tables {
		if table.Name == request.Table {
			request.TableId = table.Id
		}
	}
	CallAdmin(c, keelsonv1connect.AdminServiceClient.DropTable, request)
}

// GetStatus returns the cluster's status.
func (c *Cluster) GetStatus() *keelsonv1.GetStatusResponse {
	c.t.Helper()
	return CallAdmin(c, keelsonv1connect.AdminServiceClient.GetStatus, &keelsonv1.GetStatusRequest{})
}

// WaitForStatus waits until the status satisfies isExpected, and returns that status.
func (c *Cluster) WaitForStatus(
	timeout time.Duration, description string, isExpected func(*keelsonv1.GetStatusResponse) bool,
) *keelsonv1.GetStatusResponse {
	c.t.Helper()
	var status *keelsonv1.GetStatusResponse
	c.WaitUntil(timeout, description, func() (err error) {
		status, err = TryAdmin(c, keelsonv1connect.AdminServiceClient.GetStatus, &keelsonv1.GetStatusRequest{})
		if err == nil && !isExpected(status) {
			return fmt.Errorf("status is {%v}", status)
		}
		return err
	})
	return status
}

// WaitUntilHealthy waits until every running node is ready, and every partition has a primary and all its voters.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	for _, node := range c.ListNodes() {
		if node.IsRunning() {
			c.waitUntilReady(node)
		}
	}
	c.WaitForStatus(RecoveryTimeout, "the cluster is healthy", func(status *keelsonv1.GetStatusResponse) bool {
		return status.PartitionCount > 0 && status.PartitionsWithoutPrimary == 0 && status.PartitionsUnderReplicated == 0
	})
}

// waitUntilReady allows RecoveryTimeout for every condition of /readyz but the last, the return of the node's primaries.
func (c *Cluster) waitUntilReady(node *Process) {
	c.t.Helper()
	var err error
	c.WaitUntil(RecoveryTimeout, node.name+" is ready or awaits its primaries", func() error {
		if _, err = node.FetchPage("/readyz"); err != nil && strings.Contains(err.Error(), "the primaries of the node have not returned") {
			return nil
		}
		return err
	})
	if err != nil {
		c.WaitUntil(primaryReturnTimeout, node.name+" is ready", func() error {
			_, err := node.FetchPage("/readyz")
			return err
		})
	}
}

// DescribePartition describes the partition of the table "default" with the given index.
func (c *Cluster) DescribePartition(index int) *keelsonv1.DescribePartitionResponse {
	c.t.Helper()
	request := &keelsonv1.DescribePartitionRequest{Partition: uint32(index)}
	return CallAdmin(c, keelsonv1connect.AdminServiceClient.DescribePartition, request)
}

// ListVoters waits until the partition with the given index has a primary, and returns it and then the secondaries.
func (c *Cluster) ListVoters(index int) []*Process {
	c.t.Helper()
	var description *keelsonv1.DescribePartitionResponse
	c.WaitUntil(RecoveryTimeout, fmt.Sprintf("partition %d has a primary", index), func() error {
		description = c.DescribePartition(index)
		if description.Primary == "" {
			return errors.New(description.Problem)
		}
		return nil
	})
	voters := []*Process{c.FindProcess(description.Primary)}
	for _, replica := range description.Replicas {
		if replica.Role != "learner" && replica.Node != description.Primary {
			voters = append(voters, c.FindProcess(replica.Node))
		}
	}
	return voters
}

// FindPrimary waits until the partition with the given index has a primary, and returns it.
func (c *Cluster) FindPrimary(index int) *Process {
	c.t.Helper()
	return c.ListVoters(index)[0]
}

// FindManagerLeader waits until the manager has a leader, and returns it.
func (c *Cluster) FindManagerLeader() *Process {
	c.t.Helper()
	var leader *Process
	c.WaitUntil(RecoveryTimeout, "the manager has a leader", func() error {
		response, err := TryAdmin(c, keelsonv1connect.AdminServiceClient.ListManagers, &keelsonv1.ListManagersRequest{})
		for _, member := range response.GetManagers() {
			for _, process := range c.ListManagers() {
				if member.Leader && process.Address == member.Address {
					leader = process
					return nil
				}
			}
		}
		return errors.Join(fmt.Errorf("members are {%v}", response), err)
	})
	return leader
}

// RunCommand runs the keelson executable with KEELSON_ENDPOINTS set to the nodes, and returns its standard output.
// The error includes its standard error.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) (string, error) {
	return runCommand(ctx, c.ListEndpoints(), arguments)
}

func runCommand(ctx context.Context, endpoints, arguments []string) (string, error) {
	command := exec.CommandContext(ctx, GetBinary(), arguments...)
	command.Env = append(command.Environ(), "KEELSON_ENDPOINTS="+strings.Join(endpoints, ","))
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("keelson %s: %w: %s", strings.Join(arguments, " "), err, standardError.Bytes())
	}
	return string(output), err
}
