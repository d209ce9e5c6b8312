package admin

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/entrylog"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The nodes' directories are the only record of saved suffixes. Each admin call is one request to one node. The ID of a
// suffix is the node's name, a colon and the file's name, and a page token is the ID after which a page starts.

const (
	// suffixTimeout bounds the wait for a node's response.
	suffixTimeout = 10 * time.Second
	// suffixResendInterval is the time between two copies of a request.
	suffixResendInterval = time.Second
)

// SuffixHandler answers the calls that list, read and delete saved log suffixes.
type SuffixHandler struct {
	term   *view.Term
	nodes  *view.NodeSet
	tables *view.TableSet
}

func NewSuffixHandler(term *view.Term, nodeSet *view.NodeSet, tables *view.TableSet) *SuffixHandler {
	return &SuffixHandler{term: term, nodes: nodeSet, tables: tables}
}

// suffixQuery is a request to a node and, once it has arrived, its response.
type suffixQuery struct {
	request   *wire.SuffixRequest
	response  *wire.SuffixResponse
	sendCount int
}

func splitSuffixID(suffixID string) (nodeName, fileName string) {
	index := strings.LastIndexByte(suffixID, ':')
	return suffixID[:max(index, 0)], suffixID[index+1:]
}

// querySuffixes calls done with the response of n, or fails the call.
func (sh *SuffixHandler) querySuffixes(
	call *Call, n *view.Node, request *wire.SuffixRequest, done func(*wire.SuffixResponse),
) {
	request.Id = sh.term.Random.Uint64()
	query := &suffixQuery{request: request}
	call.suffixQuery = query
	startTime := sh.term.Now
	call.poll = func() {
		// The response to an earlier copy of a deletion may have been lost.
		isRepeatedDeletion := request.Operation == wire.SuffixOperation_SUFFIX_OPERATION_DELETE && query.sendCount > 1
		switch response := query.response; {
		case response.GetError() != "":
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q cannot access its suffixes: %s",
				n.GetName(), response.Error)
		case response.GetNotFound() && !isRepeatedDeletion:
			call.respondWithError(wire.Code_CODE_NOT_FOUND, "node %q has no suffix %q; see `keelson suffix list`",
				n.GetName(), request.Name)
		case response != nil:
			done(response)
		case sh.term.Now >= startTime+suffixTimeout:
			call.respondWithError(wire.Code_CODE_UNAVAILABLE, "node %q has not answered within %s; repeat the call",
				n.GetName(), suffixTimeout)
		case sh.term.Now >= startTime+time.Duration(query.sendCount)*suffixResendInterval:
			query.sendCount++
			sh.term.Output.SendCommands(n.ID, &wire.ReplicaCommands{
				Generation: uint64(sh.term.GetGeneration()), StoreId: n.Record.StoreId, SuffixRequest: request,
			})
		}
	}
}

// querySuffixFile is querySuffixes for the file that suffixID names.
func (sh *SuffixHandler) querySuffixFile(
	call *Call, suffixID string, request *wire.SuffixRequest, done func(*wire.SuffixResponse),
) {
	nodeName, fileName := splitSuffixID(suffixID)
	request.Name = fileName
	switch n := sh.nodes.FindNode(nodeName); {
	case n == nil:
		call.respondWithError(wire.Code_CODE_NOT_FOUND,
			"the ID %q does not start with a node's name and a colon; see `keelson suffix list`", suffixID)
	case !n.Condition.IsReachable:
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "node %q, which %q names, is %s", nodeName, suffixID,
			n.GetState())
	default:
		sh.querySuffixes(call, n, request, done)
	}
}

func (sh *SuffixHandler) handleListSuffixes(call *Call, request *keelsonv1.ListSuffixesRequest) {
	firstNodeName, afterName := splitSuffixID(request.PageToken)
	page := &keelsonv1.ListSuffixesResponse{}
	var holders []*view.Node
	for _, n := range sh.nodes.All {
		switch {
		case !n.IsRegistered():
		case !n.Condition.IsReachable || !n.HasHeartbeat:
			page.UnconfirmedNodes = append(page.UnconfirmedNodes, n.GetName())
		case n.Quarantine.HasSuffixes && n.GetName() >= firstNodeName:
			holders = append(holders, n)
		}
	}
	slices.Sort(page.UnconfirmedNodes)
	if len(holders) == 0 {
		call.respondWithResult(page)
		return
	}
	slices.SortFunc(holders, func(a, b *view.Node) int { return cmp.Compare(a.GetName(), b.GetName()) })
	listRequest := &wire.SuffixRequest{Operation: wire.SuffixOperation_SUFFIX_OPERATION_LIST}
	if holders[0].GetName() == firstNodeName {
		listRequest.Name = afterName
	}
	sh.querySuffixes(call, holders[0], listRequest, func(response *wire.SuffixResponse) {
		for _, file := range response.Files {
			page.Suffixes = append(page.Suffixes, sh.describeSuffix(holders[0], file))
		}
		if response.HasMore {
			page.NextPageToken = page.Suffixes[len(page.Suffixes)-1].Id
		} else if len(holders) > 1 {
			page.NextPageToken = holders[1].GetName() + ":"
		}
		call.respondWithResult(page)
	})
}

func (sh *SuffixHandler) describeSuffix(n *view.Node, file *wire.SuffixFile) *keelsonv1.SuffixInfo {
	info := &keelsonv1.SuffixInfo{
		Id: n.GetName() + ":" + file.Name, Node: n.GetName(), Partition: id.Partition(file.Partition).GetIndex(),
		FirstIndex: file.FirstIndex, LastIndex: file.LastIndex, SizeBytes: file.SizeBytes, SaveTimeUs: file.SaveTime,
	}
	if p := sh.tables.FindPartition(id.Partition(file.Partition)); p != nil {
		info.Table = p.Table.Info.Name
	}
	return info
}

func (sh *SuffixHandler) handleGetSuffix(call *Call, request *keelsonv1.GetSuffixRequest) {
	read := &wire.SuffixRequest{Operation: wire.SuffixOperation_SUFFIX_OPERATION_READ, StartIndex: request.StartIndex}
	sh.querySuffixFile(call, request.Id, read, func(response *wire.SuffixResponse) {
		page := &keelsonv1.GetSuffixResponse{}
		for _, entry := range response.Entries {
			if response.HasMore {
				page.NextIndex = entry.Index + 1
			}
			content, err := entrylog.DecodeVerified(entry)
			if err != nil {
				call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "entry %d of %q is unreadable: %v",
					entry.Index, request.Id, err)
				return
			}
			for mutation := range content.ListMutations().IterateMutations() {
				page.Changes = append(page.Changes, entrylog.DescribeMutation(entry.Index, mutation))
			}
		}
		call.respondWithResult(page)
	})
}

func (sh *SuffixHandler) handleDeleteSuffix(call *Call, request *keelsonv1.DeleteSuffixRequest) {
	deletion := &wire.SuffixRequest{Operation: wire.SuffixOperation_SUFFIX_OPERATION_DELETE}
	sh.querySuffixFile(call, request.Id, deletion, func(*wire.SuffixResponse) {
		sh.term.Options.Logger.Info("deleted a saved suffix", "id", request.Id)
		call.respondWithResult(&keelsonv1.DeleteSuffixResponse{})
	})
}
