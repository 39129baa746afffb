package keys

import "encoding/binary"

// leaverHint begins a Leaver among a search's principals: then come its epoch, as a varint, and the group. Such names lie
// between those with FolderHint and those with WallsOnlyHint.
const leaverHint = '<'

// LeaverHint returns the name that tells a shard of a group that the user has left.
func LeaverHint(group string, epoch int64) []byte {
	return append(binary.AppendVarint([]byte{leaverHint}, epoch), group...)
}

// ParseLeaverHint reports false for any other of a search's principals.
func ParseLeaverHint(name []byte) (group []byte, epoch int64, ok bool) {
	if len(name) == 0 || name[0] != leaverHint {
		return nil, 0, false
	}
	epoch, size := binary.Varint(name[1:])
	return name[1+max(size, 0):], epoch, size > 0
}
