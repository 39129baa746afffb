package cluster

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// Status warns of a certificate that expires within warnWithin, and fails for one within failWithin.
const (
	warnWithin = 90 * day
	failWithin = 14 * day
)

const rotateAdvice = "picket rotate certificates issues a new one"

// check returns an error unless other nodes would take the keys for this node's.
func (k *keys) check(self Node) error {
	if id := transport.IdentityOf(k.pair.Leaf); id.Name != self.ProcessName() || id.Role != string(self.certifiedRole()) {
		return fmt.Errorf("the certificate is that of %q, not of %s", id.Name, self.ProcessName())
	}
	_, err := k.pair.Leaf.Verify(x509.VerifyOptions{Roots: poolOf(k.authorities)})
	return err
}

// Check returns an error unless the node's keys are its own, in date and not revoked.
func (k *Keyring) Check(self Node) error {
	if err := k.keys.Load().check(self); err != nil {
		return fmt.Errorf("the certificate in %s can't be used (%w): picket bundle copies the right one, and %s",
			k.live.Config().keyPath(self.ProcessName()), err, rotateAdvice)
	}
	return k.AdmitSelf()
}

// Describe adds to a status what is or will soon be wrong with the node's certificates.
// It returns when the first of them expires.
func (k *Keyring) Describe(self Node, status *wire.NodeStatus) (firstExpiry time.Time) {
	config, held := k.live.Config(), k.keys.Load()
	expiries := []time.Time{noteExpiry(status, "its certificate", held.pair.Leaf, rotateAdvice)}
	for _, ca := range held.authorities {
		if held.pair.Leaf.CheckSignatureFrom(ca) == nil {
			expiries = append(expiries, noteExpiry(status, "its CA",
				ca, "picket rotate certificates --ca begin makes a new one"))
		}
	}
	onDisk, err := config.loadKeys(self.ProcessName())
	if err == nil {
		err = onDisk.check(self)
	}
	if err != nil {
		status.Faults = append(status.Faults, fmt.Sprintf("it couldn't start again with the keys on its disk (%v): %s",
			err, rotateAdvice))
	}
	if self.Role == Gateway && self.SpeaksTLS() {
		expiries = append(expiries, config.describeAPI(self, held.authorities, status))
	}
	return slices.MinFunc(expiries, time.Time.Compare)
}

func noteExpiry(status *wire.NodeStatus, what string, cert *x509.Certificate, advice string) time.Time {
	left, date := time.Until(cert.NotAfter), cert.NotAfter.UTC().Format(time.DateOnly)
	switch {
	case left < 0:
		status.Faults = append(status.Faults, fmt.Sprintf("%s expired on %s: %s", what, date, advice))
	case left < failWithin:
		status.Faults = append(status.Faults, fmt.Sprintf("%s expires on %s: %s", what, date, advice))
	case left < warnWithin:
		status.Warnings = append(status.Warnings, fmt.Sprintf("%s expires on %s: %s", what, date, advice))
	}
	return cert.NotAfter
}

func (c *Config) describeAPI(self Node, authorities []*x509.Certificate, status *wire.NodeStatus) (expiry time.Time) {
	pair, err := c.loadPair(c.keyPath(self.ProcessName(), apiPair))
	if err != nil {
		status.Faults = append(status.Faults, fmt.Sprintf("its API certificate can't be read (%v): %s",
			err, rotateAdvice))
		return time.Now()
	}
	leaf, advice := pair.Leaf, rotateAdvice
	// Clients of an outside CA have their own way to trust it.
	roots := poolOf([]*x509.Certificate{leaf})
	if c.hasOutsideAPICertificate(self) {
		advice = "have its own CA renew it"
	} else {
		roots = poolOf(authorities)
	}
	_, err = leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: self.apiHost()})
	if err != nil && time.Now().Before(leaf.NotAfter) {
		status.Faults = append(status.Faults, fmt.Sprintf("clients refuse its API certificate (%v): %s", err, advice))
	}
	for _, name := range c.borrowedNames(self) {
		status.Warnings = append(status.Warnings, fmt.Sprintf("its API certificate passes for the load balancer's name %s: %s, "+
			"and then run picket rotate certificates --ca begin", name, BalancerAdvice))
	}
	if leaf.NotAfter.Sub(leaf.NotBefore) > longestAPILife {
		status.Warnings = append(status.Warnings,
			"its API certificate lasts over 825 days, which Safari refuses: "+advice)
	}
	return noteExpiry(status, "its API certificate", leaf, advice)
}

// hasOutsideAPICertificate reports whether the operator has given a gateway a valid
// certificate from a CA that is no Picket cluster's. That one is theirs to replace.
func (c *Config) hasOutsideAPICertificate(gateway Node) bool {
	pair, err := c.loadPair(c.keyPath(gateway.ProcessName(), apiPair))
	if err != nil {
		return false
	}
	leaf := pair.Leaf
	return !strings.HasPrefix(leaf.Issuer.CommonName, authorityName) && !bytes.Equal(leaf.RawIssuer, leaf.RawSubject) &&
		time.Now().Before(leaf.NotAfter) && leaf.VerifyHostname(gateway.apiHost()) == nil
}

// An apiCertificate follows a gateway's files, and keeps the last pair that it could read.
type apiCertificate struct {
	path string
	read func(path string) ([]byte, error)

	mu         sync.Mutex
	key, chain []byte
	parsedAt   time.Time
	pair       *tls.Certificate
}

// reparseEvery is how soon a gateway turns to the next certificate of its series.
const reparseEvery = time.Hour

func (a *apiCertificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	key, keyErr := a.read(a.path + keyExtension)
	chain, chainErr := a.read(a.path + certExtension)
	err := errors.Join(keyErr, chainErr)
	a.mu.Lock()
	defer a.mu.Unlock()
	changed := !bytes.Equal(key, a.key) || !bytes.Equal(chain, a.chain)
	if err == nil && (changed || time.Since(a.parsedAt) > reparseEvery) {
		var pair tls.Certificate
		if pair, err = parsePair(key, chain, time.Now()); err == nil {
			a.key, a.chain, a.parsedAt, a.pair = key, chain, time.Now(), &pair
		}
	}
	if a.pair == nil {
		return nil, err
	}
	return a.pair, nil
}

// DescribeOperator returns the faults and warnings of the certificate in a Keyring of Admin, and of the load balancer's.
func (k *Keyring) DescribeOperator() *wire.NodeStatus {
	own := &wire.NodeStatus{}
	noteExpiry(own, "the operator's certificate", k.keys.Load().pair.Leaf, rotateAdvice)
	k.live.Config().describeBalancer(k.keys.Load().authorities, own)
	return own
}
