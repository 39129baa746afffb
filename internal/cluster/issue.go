package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// The methods in this file change the operator's keys/. Call them within Edit.

// nextCA is the file of a CA that is trusted, and issues nothing yet.
const nextCA = "ca-next" + keyExtension

// NextGeneration returns a number above that of any certificate issued so far. It follows
// the clock, so that this holds even in a directory that was put back from a backup.
func (c *Config) NextGeneration() uint64 {
	highest := c.Generation
	for _, revocation := range c.Revoked {
		if revocation.Below != forEver {
			highest = max(highest, revocation.Below)
		}
	}
	highest = max(highest, c.generationOnDisk(Admin))
	for _, node := range c.Processes() {
		highest = max(highest, c.generationOnDisk(node.ProcessName()))
	}
	return max(highest+1, uint64(time.Now().UnixMilli()))
}

// generationOnDisk is 0 if the directory has no usable certificate for the name.
func (c *Config) generationOnDisk(name string) uint64 {
	pair, err := c.loadPair(c.keyPath(name, nodePair))
	if err != nil {
		return 0
	}
	return transport.IdentityOf(pair.Leaf).Generation
}

// Issue writes new keys for a node, and returns the request that gives them to a running one.
func (c *Config) Issue(ca Authority, node Node, generation uint64) (*wire.InstallRequest, error) {
	pair, err := ca.issueNode(node.ProcessName(), string(node.certifiedRole()), generation)
	if err != nil {
		return nil, err
	}
	req := &wire.InstallRequest{NodePair: pair}
	if node.SpeaksTLS() {
		if err := c.CheckBalancerIsApart(); err != nil {
			return nil, err
		}
		if req.ApiPair, err = ca.issueAPI(slices.Compact([]string{"localhost", loopback, node.apiHost()})...); err != nil {
			return nil, err
		}
	}
	return req, c.writePairs(node, req)
}

// IssueAdmin writes new keys for the command line.
func (c *Config) IssueAdmin(ca Authority, generation uint64) error {
	_, err := c.Issue(ca, Node{Name: Admin, Role: Admin}, generation)
	return err
}

func (c *Config) writePairs(node Node, req *wire.InstallRequest) error {
	if len(req.ApiPair) > 0 && !c.hasOutsideAPICertificate(node) {
		if err := c.writePair(c.keyPath(node.ProcessName(), apiPair), req.ApiPair); err != nil {
			return err
		}
	}
	return c.writePair(c.keyPath(node.ProcessName(), nodePair), req.NodePair)
}

// makeAuthority gives a new cluster its CA.
func (c *Config) makeAuthority() (Authority, error) {
	pair, err := newAuthority()
	if err == nil {
		err = c.writePair(c.keyPath(caPair), pair)
	}
	if err != nil {
		return Authority{}, err
	}
	return c.Authority()
}

// Authorities returns the certificates of the trusted CAs, in PEM. There are two while one replaces the other.
func (c *Config) Authorities() ([]byte, error) {
	path := c.keyPath(caPair + certExtension)
	trusted, err := c.readKey(path)
	if err == nil && len(parseCertificates(trusted)) == 0 {
		err = fmt.Errorf("%s holds no certificate", path)
	}
	return trusted, err
}

// TrustRequest returns the request that has a node trust some CAs, and no others.
func (a Authority) TrustRequest(trusted []byte) (*wire.InstallRequest, error) {
	signature, err := a.sign(authoritiesStatement(trusted))
	return &wire.InstallRequest{Authorities: trusted, Signature: signature}, err
}

// Certificate returns the CA's certificate, in PEM.
func (a Authority) Certificate() []byte { return encodeCertificate(a.cert) }

func authoritiesStatement(trusted []byte) []byte {
	return slices.Concat([]byte("picket trusts\n"), trusted)
}

// TrustNextAuthority makes the next CA, unless there is one, and adds it to the trusted.
func (c *Config) TrustNextAuthority() error {
	next, err := os.ReadFile(c.keyPath(nextCA))
	if errors.Is(err, fs.ErrNotExist) {
		if next, err = newAuthority(); err == nil {
			err = writeSecret(c.keyPath(nextCA), next)
		}
	}
	if err != nil {
		return err
	}
	pair, err := Pair(next).at(time.Now())
	if err != nil {
		return fmt.Errorf("%s: %w", c.keyPath(nextCA), err)
	}
	trusted, err := c.Authorities()
	if cert := encodeCertificate(pair.Leaf); err == nil && !bytes.Contains(trusted, cert) {
		err = writeSecret(c.keyPath(caPair+certExtension), slices.Concat(trusted, cert))
	}
	return err
}

// HasNextAuthority reports whether a CA is waiting to take over.
func (c *Config) HasNextAuthority() bool {
	_, err := os.Stat(c.keyPath(nextCA))
	return err == nil
}

// TrustsSeveralAuthorities reports whether a change of CA is unfinished.
func (c *Config) TrustsSeveralAuthorities() bool {
	trusted, _ := c.Authorities() // none is not several
	return len(parseCertificates(trusted)) > 1
}

// PromoteNextAuthority has the next CA issue certificates, and destroys the present one's key.
func (c *Config) PromoteNextAuthority() error {
	if err := os.Rename(c.keyPath(nextCA), c.keyPath(caPair+keyExtension)); err != nil {
		return err
	}
	return durable.SyncDir(c.keyPath())
}

// TrustOnly stops trusting every CA but one.
func (c *Config) TrustOnly(ca Authority) error {
	return writeSecret(c.keyPath(caPair+certExtension), ca.Certificate())
}
