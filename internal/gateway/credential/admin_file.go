package credential

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"larkmoor.example/picket/internal/base/durable"
)

// AdminKeysFile is in a gateway's data directory. It has the SHA-256 of the newest record of the admin keys that the gateway
// has seen, and then that record. Without it, a restart would bring back an old key if both stores had lost its rotation.
const AdminKeysFile = "admin-keys"

// RememberAdminKeysIn must precede the first request.
func (d *Authenticator) RememberAdminKeysIn(dir string) {
	_ = d.admin.learn(RememberedAdminKeys(dir)) // the stores' copies are refused too if it is of a later format
	d.admin.path = filepath.Join(dir, AdminKeysFile)
}

// RememberedAdminKeys returns the record in a gateway's data directory, or nil. A file that is damaged counts as lost,
// like its whole disk.
func RememberedAdminKeys(dir string) []byte {
	data, err := os.ReadFile(filepath.Join(dir, AdminKeysFile))
	if err != nil || len(data) <= sha256.Size || !bytes.Equal(data, withSum(data[sha256.Size:])) {
		return nil
	}
	return data[sha256.Size:]
}

func withSum(record []byte) []byte {
	sum := sha256.Sum256(record)
	return append(sum[:], record...)
}

// save needs a.mu. A failure is tried again at the next request, since a full disk must not lock the operator out.
func (a *adminKeys) save() {
	if dir := filepath.Dir(a.path); a.path != "" {
		a.unsaved = renameio.WriteFile(a.path, withSum(a.encoded), 0o600, renameio.WithTempDir(dir)) != nil || durable.SyncDir(dir) != nil
	}
}
