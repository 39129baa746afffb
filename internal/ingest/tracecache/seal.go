package tracecache

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Pebble takes damage near the end of its manifest for a write that a crash has cut short. It then opens with tables that
// are newer than its sequence numbers, and may return old values or a key twice. So a database that is closed gets a seal,
// the digest of its manifests. One without a seal has crashed, and is Pebble's to judge.

func (d *database) sealFile() string { return filepath.Join(d.tables(), "seal") }

// digestOfManifests covers the marker files too, which say by their names which manifest counts.
func (d *database) digestOfManifests() ([]byte, error) {
	files, err := os.ReadDir(d.tables())
	if err != nil {
		return nil, err
	}
	digest := sha256.New()
	for _, file := range files {
		if !strings.Contains(file.Name(), "MANIFEST") {
			continue
		}
		content, err := os.ReadFile(filepath.Join(d.tables(), file.Name()))
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(digest, "%q %d %s", file.Name(), len(content), content)
	}
	return digest.Sum(nil), nil
}

func (d *database) seal() error {
	digest, err := d.digestOfManifests()
	if err != nil {
		return err
	}
	return os.WriteFile(d.sealFile(), digest, 0o600)
}

// unseal fails if the manifests have changed since the database was closed.
func (d *database) unseal() error {
	sealed, err := os.ReadFile(d.sealFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if digest, err := d.digestOfManifests(); err != nil || !bytes.Equal(digest, sealed) {
		return errors.Join(errors.New("its manifest is damaged"), err)
	}
	return os.Remove(d.sealFile())
}
