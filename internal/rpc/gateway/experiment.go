package gateway

import (
	"context"
	"net/http"
	"os"
	"strconv"
	"time"
)

var isExperiment = os.Getenv("GATEWAY_EXPERIMENT") != ""

type unflushedWriter struct{ http.ResponseWriter }

func (unflushedWriter) Flush()                        {}
func (w unflushedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

type deadlineContext struct {
	context.Context
	deadline time.Time
}

func (c *deadlineContext) Deadline() (time.Time, bool) { return c.deadline, true }

//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	frame[index] = 1
	return frame[index/2]
}

func applyExperiment(next http.Handler) http.Handler {
	if !isExperiment {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if len(request.URL.Path) < 25 || request.URL.Path[:25] != "/keelson.v1.StoreService/" {
			next.ServeHTTP(writer, request)
			return
		}
		growStack(len(request.Method))
		writer.Header()["Date"] = nil
		if request.ProtoMajor == 2 {
			writer = unflushedWriter{writer}
		}
		timeout := time.Duration(0)
		if value := request.Header["Grpc-Timeout"]; len(value) == 1 {
			count, _ := strconv.Atoi(value[0][:len(value[0])-1])
			timeout = time.Duration(count) * map[byte]time.Duration{'n': 1, 'u': time.Microsecond, 'm': time.Millisecond, 'S': time.Second}[value[0][len(value[0])-1]]
			delete(request.Header, "Grpc-Timeout")
		} else if value := request.Header["Connect-Timeout-Ms"]; len(value) == 1 {
			count, _ := strconv.Atoi(value[0])
			timeout = time.Duration(count) * time.Millisecond
			delete(request.Header, "Connect-Timeout-Ms")
		}
		if timeout > 0 {
			request = request.WithContext(&deadlineContext{request.Context(), time.Now().Add(timeout)})
		}
		next.ServeHTTP(writer, request)
	})
}
