package entrylog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// shareEqualParts points decoded at the equal members, table, forks and origin of previous, which may be nil. None is ever
// modified, and their copies would be a fifth of an idle replica's memory.
func shareEqualParts(decoded, previous *wire.Configuration) {
	if proto.Equal(decoded.Table, previous.GetTable()) {
		decoded.Table = previous.GetTable()
	}
	if proto.Equal(decoded.Origin, previous.GetOrigin()) {
		decoded.Origin = previous.GetOrigin()
	}
	if slices.EqualFunc(decoded.Forks, previous.GetForks(), func(a, b *wire.Fork) bool { return proto.Equal(a, b) }) {
		decoded.Forks = previous.GetForks()
	}
	for _, voters := range [][]*wire.Member{decoded.OldVoters, decoded.NewVoters} {
		for index, voter := range voters {
			for _, earlier := range previous.GetNewVoters() {
				if earlier.NodeId == voter.NodeId && proto.Equal(earlier, voter) {
					voters[index] = earlier
				}
			}
		}
	}
}
