package cluster

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// A node passes on the membership that its disk has, and a merge undoes nothing. So damage to that one file would end
// up in every copy, for good. The file's first field is therefore a checksum of the rest.

const checksumOpening = "{\n  \"checksum\": "

var errChecksum = errors.New("it fails its checksum")

// withChecksum takes what Config.Encode returns.
func withChecksum(encoded []byte) []byte {
	fields := bytes.TrimPrefix(encoded, []byte("{"))
	return fmt.Appendf(nil, `%s"%016x",%s`, checksumOpening, xxhash.Sum64(fields), fields)
}

// verifyChecksum passes a file that has none.
func verifyChecksum(file []byte) error {
	_, fields, _ := bytes.Cut(file, []byte(","))
	if bytes.HasPrefix(file, []byte(checksumOpening)) && !bytes.Equal(file, withChecksum(fields)) {
		return errChecksum
	}
	return nil
}

// cluster.json is passed on too, but people edit its addresses and settings. Its checksum is therefore of just what
// makes a merge prefer it to the membership: generations, holders, revocations, vacated places and their ports.

var errChangesChecksum = errors.New("it is damaged, or a part that only commands may change has been edited: " +
	"replace it with another host's copy, or with any store replica's " + membershipFile)

// changesChecksum is empty for a file of release 0.3.0 or before, until Guard.
func (c *Config) changesChecksum() string {
	if !c.guarded || !c.Shared {
		return ""
	}
	return fmt.Sprintf("%016x", xxhash.Sum64(fmt.Append(nil, c.ChangesDigest(), c.PortsUsed)))
}

// Guard gives cluster.json its checksum for good.
func (c *Config) Guard() error {
	if c.guarded {
		return nil
	}
	c.guarded = true
	return c.Save()
}

// encodeAsMembership gives membership.json both checksums, since it may be copied to cluster.json.
func (c *Config) encodeAsMembership() ([]byte, error) {
	guarded := *c
	guarded.guarded = true
	encoded, err := c.encode(guarded.changesChecksum())
	return withChecksum(encoded), err
}
