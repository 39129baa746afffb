package cluster

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A node that may not write to its bundle keeps the keys that rotations give it in an overlay: a copy of keys/ in
// its data directory. Each file there names the bundle's file that it replaces, and counts only while the bundle
// has that one. So a new bundle always wins, whatever the age of the disk.

const overlayFormat = 1

type overlaidKey struct {
	Format int `json:"format"`
	// Replaces is the SHA-256 of the bundle's file. A missing file counts as empty.
	Replaces []byte `json:"replaces"`
	Data     []byte `json:"data"`
}

// writablePath returns where this process writes in place of a path under keys/.
func (c *Config) writablePath(path string) string {
	if c.overlay == "" {
		return path
	}
	return filepath.Join(c.overlay, strings.TrimPrefix(path, c.keyPath()))
}

// readKey reads a file under keys/, or what has replaced it.
func (c *Config) readKey(path string) ([]byte, error) {
	bundled, bundleErr := os.ReadFile(path)
	if c.overlay == "" || bundleErr != nil && !errors.Is(bundleErr, fs.ErrNotExist) {
		return bundled, bundleErr
	}
	overlaid := c.writablePath(path)
	data, err := os.ReadFile(overlaid)
	if errors.Is(err, fs.ErrNotExist) {
		return bundled, bundleErr
	} else if err != nil {
		return nil, err
	}
	var file overlaidKey
	if json.Unmarshal(data, &file) != nil || file.Format != overlayFormat {
		return nil, fmt.Errorf("%s is damaged, or of a newer release: delete it, and give the node a new bundle", overlaid)
	}
	if digest := sha256.Sum256(bundled); !bytes.Equal(file.Replaces, digest[:]) {
		return bundled, bundleErr
	}
	return file.Data, nil
}

// writeKey replaces a file under keys/, as readKey sees it.
func (c *Config) writeKey(path string, data []byte) error {
	if c.overlay == "" {
		return writeSecret(path, data)
	}
	bundled, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	digest := sha256.Sum256(bundled)
	file, err := json.Marshal(overlaidKey{Format: overlayFormat, Replaces: digest[:], Data: data})
	if err != nil {
		return err
	}
	return writeSecret(c.writablePath(path), file)
}
