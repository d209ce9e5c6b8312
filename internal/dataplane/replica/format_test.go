package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

var unreadableEntryChanges = map[string]func(*wire.Entry){
	"unknown kind":      func(entry *wire.Entry) { entry.Kind = 99 },
	"unknown operation": func(entry *wire.Entry) { entry.Payload = append([]byte{99}, entry.Payload[1:]...) },
	"exceeds its batch": func(entry *wire.Entry) { entry.Payload = entry.Payload[:len(entry.Payload)-1] },
}

func TestUnreadableEntryIsNotAcknowledged(t *testing.T) {
	for name, changeEntry := range unreadableEntryChanges {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.nodes[0].onSend = func(message *wire.PeerMessage) {
				message.Entries = slices.Clone(message.Entries)
				for index, entry := range message.Entries {
					message.Entries[index] = proto.CloneOf(entry)
					changeEntry(message.Entries[index])
				}
			}
			write := c.putValue(0, "a", "1")
			c.advanceTime(time.Second)
			c.requireOutcome(write, outcomePending)

			c.nodes[0].onSend = nil
			c.advanceTime(5 * time.Second)
			c.requireOutcome(write, outcomeSucceeded)
			c.requireValue(1, "a", "1")
		})
	}
}

func TestUnreadableRecordStopsRecovery(t *testing.T) {
	changes := map[string]func(*wire.LogRecord){
		"unknown fields":               func(record *wire.LogRecord) { record.ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1}) },
		"neither an entry nor a state": func(record *wire.LogRecord) { record.Entry = nil },
	}
	for name, changeEntry := range unreadableEntryChanges {
		changes[name] = func(record *wire.LogRecord) { changeEntry(record.Entry) }
	}
	for expected, changeRecord := range changes {
		c := newTestCluster(t)
		c.putValue(0, "a", "1")
		node := c.nodes[1]
		changeRecord(node.records[len(node.records)-1])
		host := NewHost(node.host.config)
		for position, record := range node.records {
			host.Replay(id.Position(position), record)
		}
		if err := host.Recover(id.Position(len(node.records))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("recovery returned %v, expected an error with %q", err, expected)
		}
	}
}
