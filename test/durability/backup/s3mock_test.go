package backup_test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// s3Error is an error response. The zero value means none.
type s3Error struct {
	status int
	code   string
}

// accessDenied is an error that the AWS SDK does not retry.
var accessDenied = s3Error{http.StatusForbidden, "AccessDenied"}

// truncatedBody announces a body and sends none, as SeaweedFS does if an object fails its own checksum.
var truncatedBody = s3Error{status: http.StatusOK}

// faultHook runs before each request, and may block. key is empty for a listing.
type faultHook func(method, key string) s3Error

// s3Mock is an in-memory bucket on loopback. It checks no signatures, and has no multipart uploads.
type s3Mock struct {
	endpoint string
	hook     atomic.Pointer[faultHook]
	// listsDescending reverses the listings, and omitsLength sends objects without Content-Length.
	listsDescending, omitsLength atomic.Bool
	// onLargeUpload, if not nil, runs before each upload of over 64 KiB. It must be set before the first request.
	onLargeUpload func()
	// onListing, if set, takes the prefix of each listing.
	onListing atomic.Pointer[func(prefix string)]

	mutex   sync.Mutex
	objects map[string][]byte
}

func startS3Mock(t *testing.T) *s3Mock {
	m := &s3Mock{objects: map[string][]byte{}}
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	m.endpoint = server.URL
	m.clearHook()
	return m
}

func (m *s3Mock) makeURL(prefix string) string {
	return fmt.Sprintf("s3://bucket/%s?region=us-east-1&endpoint=%s", prefix, m.endpoint)
}

func (m *s3Mock) setHook(hook faultHook) { m.hook.Store(&hook) }

func (m *s3Mock) clearHook() { m.setHook(func(_, _ string) s3Error { return s3Error{} }) }

func (m *s3Mock) refuseRequests(refusedMethod, prefix string) {
	m.setHook(func(method, key string) s3Error {
		if method == refusedMethod && strings.HasPrefix(key, prefix) {
			return accessDenied
		}
		return s3Error{}
	})
}

func (m *s3Mock) failReads(failedKey string, failure s3Error) {
	m.setHook(func(method, key string) s3Error {
		if method == http.MethodGet && key == failedKey {
			return failure
		}
		return s3Error{}
	})
}

// listKeys returns the keys with prefix, in order.
func (m *s3Mock) listKeys(prefix string) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// findLargestKey returns the key of the largest object with prefix.
func (m *s3Mock) findLargestKey(prefix string) string {
	return slices.MaxFunc(m.listKeys(prefix), func(a, b string) int { return len(m.getObject(a)) - len(m.getObject(b)) })
}

func (m *s3Mock) getObject(key string) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.objects[key]
}

// putObject returns false if mustBeNew is true and the object exists.
func (m *s3Mock) putObject(key string, content []byte, mustBeNew bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if mustBeNew && m.objects[key] != nil {
		return false
	}
	m.objects[key] = content
	return true
}

func (m *s3Mock) deleteObject(key string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.objects, key)
}

func (m *s3Mock) copyObjects(sourcePrefix, targetPrefix string) {
	for _, key := range m.listKeys(sourcePrefix) {
		m.putObject(targetPrefix+strings.TrimPrefix(key, sourcePrefix), m.getObject(key), false)
	}
}

func (m *s3Mock) flipBit(key string) {
	content := slices.Clone(m.getObject(key))
	content[len(content)/2] ^= 1
	m.putObject(key, content, false)
}

func (m *s3Mock) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	key := strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, "/bucket"), "/")
	content, err := io.ReadAll(request.Body)
	if err != nil {
		return
	}
	if len(content) > 64<<10 && m.onLargeUpload != nil {
		m.onLargeUpload()
	}
	var body []byte
	failure := (*m.hook.Load())(request.Method, key)
	if failure == (s3Error{}) {
		body, failure = m.executeRequest(request, key, content)
	}
	switch {
	case failure == truncatedBody:
		writer.Header().Set("Content-Length", strconv.Itoa(max(len(m.getObject(key)), 1)))
	case failure != s3Error{}:
		writer.WriteHeader(failure.status)
		body = fmt.Appendf(nil, "<Error><Code>%s</Code></Error>", failure.code)
	case m.omitsLength.Load():
		writer.Header().Set("Transfer-Encoding", "chunked")
	default:
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	_, _ = writer.Write(body) // The client may have disconnected.
}

func (m *s3Mock) executeRequest(request *http.Request, key string, content []byte) (body []byte, _ s3Error) {
	switch {
	case request.URL.Query().Has("list-type"):
		prefix, delimiter := request.URL.Query().Get("prefix"), request.URL.Query().Get("delimiter")
		if onListing := m.onListing.Load(); onListing != nil {
			(*onListing)(prefix)
		}
		keys := m.listKeys(prefix)
		if m.listsDescending.Load() {
			slices.Reverse(keys)
		}
		for _, key := range keys {
			if directory, _, isNested := strings.Cut(key[len(prefix):], delimiter); isNested && delimiter != "" {
				body = fmt.Appendf(body, "<CommonPrefixes><Prefix>%s%s%s</Prefix></CommonPrefixes>", prefix, directory, delimiter)
				continue
			}
			body = fmt.Appendf(body,
				"<Contents><Key>%s</Key><Size>%d</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>",
				key, len(m.getObject(key)))
		}
		body = fmt.Appendf(nil, "<ListBucketResult>%s</ListBucketResult>", body)
	case request.Method == http.MethodPut:
		if !m.putObject(key, content, request.Header.Get("If-None-Match") == "*") {
			return nil, s3Error{http.StatusPreconditionFailed, "PreconditionFailed"}
		}
	case request.Method == http.MethodDelete:
		m.deleteObject(key)
	default:
		if body = m.getObject(key); body == nil {
			return nil, s3Error{http.StatusNotFound, "NoSuchKey"}
		}
	}
	return body, s3Error{}
}
