package codec

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// status has JSON methods, and decodes an unknown name as its first value.
type status int

var statusNames = []string{"created", "shipped", "delivered"}

func (s status) MarshalJSON() ([]byte, error) { return json.Marshal(statusNames[s]) }

func (s *status) UnmarshalJSON(data []byte) error {
	*s = status(max(0, slices.Index(statusNames, strings.Trim(string(data), `"`))))
	return nil
}

// currency is in lower case in Go, and in upper case in JSON.
type currency string

func (c currency) MarshalText() ([]byte, error) { return []byte(strings.ToUpper(string(c))), nil }

func (c *currency) UnmarshalText(text []byte) error {
	*c = currency(strings.ToLower(string(text)))
	return nil
}

// zone has text methods and a numeric kind.
type zone uint8

func (z zone) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "zone-%d", z), nil }

func (z *zone) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "zone-%d", (*uint8)(z))
	return err
}

// date declares JSON methods, and inherits text methods.
type date struct{ time.Time }

func (d date) MarshalJSON() ([]byte, error) { return json.Marshal(d.Format(time.DateOnly)) }

func (d *date) UnmarshalJSON(data []byte) (err error) {
	d.Time, err = time.Parse(`"`+time.DateOnly+`"`, string(data))
	return err
}

// endpoint declares MarshalText, and inherits an AppendText that omits Label.
type endpoint struct {
	netip.Addr
	Label string
}

func (e endpoint) MarshalText() ([]byte, error) { return []byte(e.String() + "#" + e.Label), nil }

func (e *endpoint) UnmarshalText(text []byte) error {
	address, label, _ := strings.Cut(string(text), "#")
	e.Label = label
	return e.Addr.UnmarshalText([]byte(address))
}

// These types are exported, so that they can be embedded.
type (
	TrackingID string
	Tags       []string
	Owner      struct{ Name string }
	Audit      struct {
		*Owner
		Revision int `json:"revision,omitempty"`
	}
)
