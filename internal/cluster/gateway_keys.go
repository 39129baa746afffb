package cluster

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// A gateway needs the gateways' secret, and the hash of the admin key. A spare may become an index node, which isn't
// trusted, so its bundle has neither. It gets them once the membership has made it a gateway: from another gateway, or from
// a Deposit.

// AdminKeyHash returns the HashKey of the admin key that this directory was made with.
func (c *Config) AdminKeyHash() ([]byte, error) {
	text, err := c.readSecret(adminHashFile)
	if errors.Is(err, fs.ErrNotExist) { // this is the operator's directory, or a bundle of release 0.3.1 or earlier
		key, err := c.AdminKey()
		return HashKey(key), err
	} else if err != nil {
		return nil, err
	}
	hash, err := hex.DecodeString(text)
	if err != nil || len(hash) != sha256.Size {
		return nil, fmt.Errorf("%s is damaged: give the host a new bundle", c.keyPath(adminHashFile))
	}
	return hash, nil
}

// StrayAdminKey returns the hash of an admin key in a directory that is no operator's, or nil if there is none.
func (c *Config) StrayAdminKey() []byte {
	key, err := c.AdminKey()
	if err != nil || c.HasKeysOf(Node{Name: Admin}) {
		return nil
	}
	return HashKey(key)
}

// GatewayKeys reads what a gateway has and a spare lacks.
func (c *Config) GatewayKeys() (*wire.GatewayKeys, error) {
	secrets, secretsErr := c.GatewaySecrets()
	hash, hashErr := c.AdminKeyHash()
	return &wire.GatewayKeys{Secrets: secrets, AdminKeyHash: hash}, errors.Join(secretsErr, hashErr)
}

// TakeGatewayKeys gives a spare that has become a gateway the files that it lacks. It may be repeated.
func (c *Config) TakeGatewayKeys(self Node, keys *wire.GatewayKeys) error {
	if _, err := c.GatewayKeys(); err != nil {
		hash := keys.AdminKeyHash
		if len(hash) == 0 { // the sender has release 0.3.1
			hash = HashKey(keys.AdminKey)
		}
		err := errors.Join(c.saveSecret(secretFile, encodeSecrets(keys.Secrets...)), c.saveSecret(adminHashFile, encodeSecrets(hash)))
		if err != nil {
			return err
		}
	}
	if self.SpeaksTLS() && c.hasOnlyEncryptedAPI(self) {
		return c.decryptAPI(self)
	}
	return nil
}

// A Deposit is the copy of the gateways' keys that a replica of the permission store keeps for a gateway that has lost
// them. It is a file beside the store and no record in it, since index nodes and backups get the records.
type Deposit struct{ DataDir string }

// depositFile has a SHA-256 and then a wire.GatewayKeys. Its name ends with its format's number.
const depositFile = "gateway-keys-1"

// Read fails if the file is absent or damaged. A running gateway soon replaces such a one.
func (d Deposit) Read() (*wire.GatewayKeys, error) {
	data, err := os.ReadFile(filepath.Join(d.DataDir, depositFile))
	if err != nil || len(data) <= sha256.Size || !bytes.Equal(data[:sha256.Size], HashKey(string(data[sha256.Size:]))) {
		return nil, errors.New("no gateway has left its keys here")
	}
	keys := &wire.GatewayKeys{}
	return keys, keys.UnmarshalVT(data[sha256.Size:])
}

// Keep saves a gateway's keys, unless they are those that it has, or the gateway has missed a rotation of the secret.
func (d Deposit) Keep(keys *wire.GatewayKeys) error {
	if len(keys.Secrets) == 0 || len(keys.AdminKeyHash) != sha256.Size {
		return errors.New("the keys are incomplete")
	}
	held, _ := d.Read()
	sent, kept := keys.Secrets, held.GetSecrets()
	isKnown := len(sent) <= len(kept) && slices.EqualFunc(sent, kept[:len(sent)], bytes.Equal)
	if isKnown && (len(sent) < len(kept) || bytes.Equal(keys.AdminKeyHash, held.AdminKeyHash)) {
		return nil
	}
	data, err := (&wire.GatewayKeys{Secrets: sent, AdminKeyHash: keys.AdminKeyHash}).MarshalVT()
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(d.DataDir, depositFile), append(HashKey(string(data)), data...), 0o600)
}
