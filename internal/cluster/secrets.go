package cluster

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"larkmoor.example/picket/internal/base/durable"
)

// AdminKeyPrefix starts every admin key that Picket makes.
const AdminKeyPrefix = "pk_"

// nextAdminKeyFile holds a new admin key until the cluster accepts it.
const nextAdminKeyFile = adminKeyFile + ".next"

func newAdminKey() string { return AdminKeyPrefix + rand.Text() }

// AdminKeyFile is where the cluster in dir keeps its admin key.
func AdminKeyFile(dir string) string { return filepath.Join(dir, keysDir, adminKeyFile) }

// AdminKey is the bearer key that may do everything, for any user.
func (c *Config) AdminKey() (string, error) { return c.readSecret(adminKeyFile) }

// LockAdminKey waits for any other command that is replacing this directory's admin key.
func (c *Config) LockAdminKey(ctx context.Context) (unlock func(), err error) {
	return c.lockSecret(ctx, adminKeyFile)
}

// NextAdminKey returns the key that an interrupted rotation left, if it is usable, or else saves a new one.
func (c *Config) NextAdminKey(usable func(key string) bool) (string, error) {
	if key, err := c.readSecret(nextAdminKeyFile); err == nil && usable(key) {
		return key, nil
	}
	key := newAdminKey()
	return key, c.saveSecret(nextAdminKeyFile, key+"\n")
}

// UseNextAdminKey makes the key from NextAdminKey this directory's admin key.
func (c *Config) UseNextAdminKey() error {
	if err := os.Rename(c.keyPath(nextAdminKeyFile), c.keyPath(adminKeyFile)); err != nil {
		return err
	}
	return durable.SyncDir(c.keyPath())
}

// NewGatewaySecret returns a random secret.
func NewGatewaySecret() []byte {
	secret := make([]byte, secretBytes)
	rand.Read(secret)
	return secret
}

// GatewaySecrets returns the secrets that this host has for signing tokens and sealing content.
// The file has one on each line, oldest first. Package keyring says which of them is in use.
func (c *Config) GatewaySecrets() (secrets [][]byte, err error) {
	text, err := c.readSecret(secretFile)
	if err != nil {
		return nil, err
	}
	for line := range strings.FieldsSeq(text) {
		secret, err := hex.DecodeString(line)
		if err != nil || len(secret) != secretBytes {
			return nil, fmt.Errorf("%s is damaged: copy it from another gateway", c.keyPath(secretFile))
		}
		secrets = append(secrets, secret)
	}
	return secrets, nil
}

// AddGatewaySecrets saves those of the secrets that this host lacks, and returns all that it has.
func (c *Config) AddGatewaySecrets(ctx context.Context, more [][]byte) ([][]byte, error) {
	unlock, err := c.lockSecret(ctx, secretFile)
	if err != nil {
		return nil, err
	}
	defer unlock()
	secrets, err := c.GatewaySecrets()
	if err != nil {
		return nil, err
	}
	for _, secret := range more {
		if len(secret) != secretBytes {
			return nil, fmt.Errorf("a secret has %d bytes, not %d", len(secret), secretBytes)
		}
		if !slices.ContainsFunc(secrets, func(held []byte) bool { return bytes.Equal(held, secret) }) {
			secrets = append(secrets, secret)
		}
	}
	return secrets, c.saveSecret(secretFile, encodeSecrets(secrets...))
}

func encodeSecrets(secrets ...[]byte) string {
	var text strings.Builder
	for _, secret := range secrets {
		fmt.Fprintf(&text, "%x\n", secret)
	}
	return text.String()
}

// lockSecret keeps out the other processes of this host, which may share the directory.
func (c *Config) lockSecret(ctx context.Context, name string) (unlock func(), err error) {
	if c.overlay != "" {
		if err := durable.MakeDir(c.overlay); err != nil {
			return nil, err
		}
	}
	lock := flock.New(c.writablePath(c.keyPath("." + name + ".lock")))
	if _, err := lock.TryLockContext(ctx, 10*time.Millisecond); err != nil {
		return nil, fmt.Errorf("locking %s: %w", c.keyPath(name), err)
	}
	return func() { _ = lock.Unlock() }, nil // the lock ends with the process too
}

func (c *Config) saveSecret(name, text string) error {
	return c.writeKey(c.keyPath(name), []byte(text))
}

func (c *Config) readSecret(name string) (string, error) {
	data, err := c.readKey(c.keyPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%w: a bundle that is made with --admin has it", err)
	}
	if err != nil {
		return "", err
	}
	text := strings.TrimSpace(string(data))
	if text == "" {
		return "", fmt.Errorf("%s is empty", c.keyPath(name))
	}
	return text, nil
}
