package cluster

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"larkmoor.example/picket/internal/base/durable"
)

// Under keys/. A Pair is two files, NAME.pem and NAME.key.
const (
	keysDir       = "keys"
	caPair        = "ca"             // ca.pem goes everywhere; ca.key stays with the operator
	nodePair      = "node"           // in keys/NAME/: a node's identity among nodes
	apiPair       = "api"            // in keys/NAME/: what a gateway shows its clients
	adminKeyFile  = "admin.key"      // the bearer key that may do everything
	adminHashFile = "admin.sha256"   // what a gateway's bundle has in its place
	secretFile    = "gateway.secret" // shared by the gateways
	secretBytes   = 32
	certExtension = ".pem"
	keyExtension  = ".key"
)

func (c *Config) keyPath(parts ...string) string {
	return filepath.Join(c.Dir, keysDir, filepath.Join(parts...))
}

func (c *Config) makeKeys() error {
	ca, err := c.makeAuthority()
	if err != nil {
		return err
	}
	c.CAs = c.everyCA()
	generation := c.NextGeneration()
	return errors.Join(
		writeSecret(c.keyPath(secretFile), []byte(encodeSecrets(NewGatewaySecret()))),
		writeSecret(c.keyPath(adminKeyFile), []byte(newAdminKey()+"\n")),
		c.IssueAdmin(ca, generation),
		c.makeNodeKeys(ca, c.Processes(), generation),
	)
}

func (c *Config) makeNodeKeys(ca Authority, nodes []Node, generation uint64) error {
	for _, node := range nodes {
		if _, err := c.Issue(ca, node, generation); err != nil {
			return err
		}
	}
	return nil
}

func writeSecret(path string, data []byte) error {
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		if err := durable.MakeDir(filepath.Dir(path)); err != nil {
			return err
		}
	}
	return replaceFile(path, data, 0o600)
}

// replaceFile writes a file in one step that survives a power loss.
func replaceFile(path string, data []byte, mode os.FileMode) error {
	if err := renameio.WriteFile(path, data, mode); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// NodeTLS is for both ends of a connection between nodes, with certificates that
// never change and are never revoked. A Keyring follows both.
func (c *Config) NodeTLS(name string) (*tls.Config, error) {
	loaded, err := c.loadKeys(name)
	if err != nil {
		return nil, err
	}
	return loaded.tlsConfig(), nil
}

// GatewayTLS is for a gateway's API. It is nil for one that serves plain HTTP,
// which only a gateway on loopback may.
func (c *Config) GatewayTLS(name string) (*tls.Config, error) {
	node, ok := c.Node(name)
	if !ok || node.Role != Gateway {
		return nil, fmt.Errorf("the cluster has no gateway %q", name)
	}
	if !node.SpeaksTLS() {
		return nil, nil
	}
	certificate := &apiCertificate{path: c.keyPath(node.ProcessName(), apiPair), read: c.readKey}
	if _, err := certificate.get(nil); err != nil {
		return nil, fmt.Errorf("reading the API certificate of %s: %w", name, err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: certificate.get}, nil
}

// CAFile is the certificate that clients must trust, or "" if no gateway speaks TLS.
func (c *Config) CAFile() string {
	if !slices.ContainsFunc(c.Nodes, Node.SpeaksTLS) {
		return ""
	}
	return c.keyPath(caPair + certExtension)
}
