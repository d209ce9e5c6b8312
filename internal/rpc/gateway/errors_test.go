package gateway

import (
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestErrorMessageIsValidHeaderValue(t *testing.T) {
	converted := convertError(&client.Error{Code: client.ErrHandlerFailed, Message: " unknown currency: "})
	testutil.RequireValue(t, "the message", converted.Message(), "unknown currency:")
}
