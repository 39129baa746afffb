package cluster

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// A node passes on the membership that its disk has, and a merge undoes nothing. So damage to that one file would end
// up in every copy, for good. The file's first field is therefore a checksum of the rest.

// guardedFilesFrom is the protocol from which membership.json has a checksum, and revoked.json has format 2.
// Earlier releases refuse both.
const guardedFilesFrom = 7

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
