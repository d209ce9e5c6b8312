package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxTracedMessageLength truncates the text of a message.
const maxTracedMessageLength = 1500

func (w *world) writeTrace(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) traceMessage(from, to *machine, message any, isLost bool) {
	if control, isControl := message.(*wire.ControlMessage); isControl && control.PeerHeartbeat != nil {
		return
	}
	text := strings.Join(strings.Fields(fmt.Sprint(message)), " ")
	for _, named := range w.nodes {
		text = strings.ReplaceAll(text, fmt.Sprint(uint64(named.id)), named.name)
	}
	arrow := "->"
	if isLost {
		arrow = "-x"
	}
	w.writeTrace("%s %s %s %T %.*s", from.name, arrow, to.name, message, maxTracedMessageLength, text)
}

// logHandler counts the log records of the production logic as paths, and copies them to the trace.
type logHandler struct{ machine *machine }

func (m *machine) newLogger() *slog.Logger { return slog.New(logHandler{m}) }

func (h logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler       { return h }
func (h logHandler) WithGroup(string) slog.Handler            { return h }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	w := h.machine.world
	if record.Message == "raft" && record.Level < slog.LevelWarn {
		return nil
	}
	w.counters["log: "+record.Message]++
	if w.trace != nil {
		text := record.Message
		record.Attrs(func(attribute slog.Attr) bool {
			text += " " + attribute.String()
			return true
		})
		w.writeTrace("%s log: %s", h.machine.name, text)
	}
	return nil
}

// makeCounterNames returns the counter name of each value of a protobuf enum.
func makeCounterNames(prefix string, enumNames map[int32]string) map[int32]string {
	names := make(map[int32]string, len(enumNames))
	for value, name := range enumNames {
		names[value] = prefix + name
	}
	return names
}

var (
	messageCounterNames         = makeCounterNames("message: ", wire.PeerMessageType_name)
	commandCounterNames         = makeCounterNames("command: ", wire.CommandType_name)
	replicaResponseCounterNames = makeCounterNames("replica response: ", wire.ResponseType_name)
	responseCounterNames        = makeCounterNames("response: ", wire.Code_name)
)
