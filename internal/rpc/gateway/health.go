package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
)

const maxHealthRequestBytes = 1 << 10

// healthChecker answers grpc.health.v1 like /readyz, and likewise without a credential.
type healthChecker struct {
	checkReady func() error
	services   []string
}

func (g *gateway) mountHealthService(router *http.ServeMux, services []string) {
	router.Handle(grpchealth.NewHandler(healthChecker{g.CheckReady, services},
		connect.WithReadMaxBytes(maxHealthRequestBytes), connect.WithCompression("gzip", nil, nil)))
}

func (h healthChecker) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && !slices.Contains(h.services, request.Service) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("service %q is not served on this port", request.Service))
	}
	if isReady := h.checkReady == nil || h.checkReady() == nil; !isReady {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
