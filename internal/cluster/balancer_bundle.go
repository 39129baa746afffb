package cluster

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// Clients learn of no revocation, so a name in a gateway's certificate would outlive that gateway. The load balancer
// therefore ends TLS, with a certificate of its own.

// balancerPair names the files of its bundle. The operator's keys/ has a copy of the newest certificate, and not of its key.
const balancerPair = "load-balancer"

// BalancerAdvice says how the load balancer gets a new certificate.
const BalancerAdvice = "run picket bundle --load-balancer, and have the load balancer end TLS with that certificate"

// BundleBalancer writes a new directory with a new key and certificate for the load balancer, and the CAs that it must trust.
func (c *Config) BundleBalancer(dir string) error {
	if len(c.Balancers) == 0 {
		return errors.New("the load balancer has no name: give it one with picket rotate certificates --add-load-balancer NAME")
	}
	ca, err := c.Authority()
	if err != nil {
		return err
	}
	trusted, err := c.Authorities()
	if err != nil {
		return err
	}
	pair, err := ca.issueAPI(c.Balancers...)
	if err != nil {
		return err
	}
	first, err := pair.at(time.Now()) // other servers can't turn to the next of a series
	if err != nil {
		return err
	}
	key, err := encodeKey(first.PrivateKey)
	if err != nil {
		return err
	}
	if err := claimDir(dir); err != nil {
		return err
	}
	cert := encodeCertificate(first.Leaf)
	err = errors.Join(
		writeSecret(filepath.Join(dir, balancerPair+keyExtension), key),
		writeSecret(filepath.Join(dir, balancerPair+certExtension), cert),
		writeSecret(filepath.Join(dir, caPair+certExtension), trusted),
	)
	if err != nil {
		return err
	}
	return writeSecret(c.keyPath(balancerPair+certExtension), cert)
}

// balancerCertificate returns the last that BundleBalancer has issued, or nil.
func (c *Config) balancerCertificate() *x509.Certificate {
	data, _ := os.ReadFile(c.keyPath(balancerPair + certExtension)) // one that can't be read is issued again
	if certs := parseCertificates(data); len(certs) > 0 {
		return certs[0]
	}
	return nil
}

// borrowedNames returns the load balancer's names that the cluster's CA has put in a gateway's certificate, as it did
// up to release 0.3.1.
func (c *Config) borrowedNames(gateway Node) []string {
	pair, err := c.loadPair(c.keyPath(gateway.ProcessName(), apiPair))
	if err != nil || c.hasOutsideAPICertificate(gateway) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Balancers), func(name string) bool {
		return pair.Leaf.VerifyHostname(name) != nil || slices.Contains([]string{"localhost", loopback, gateway.apiHost()}, name)
	})
}

// CheckBalancerIsApart refuses new certificates for gateways while clients may reach them under the load balancer's name.
func (c *Config) CheckBalancerIsApart() error {
	if len(c.Balancers) == 0 || c.balancerCertificate() != nil {
		return nil
	}
	for _, gateway := range c.ByRole(Gateway) {
		if names := c.borrowedNames(gateway); len(names) > 0 {
			return fmt.Errorf("a gateway's new certificate won't have the name %s, so clients that are passed through "+
				"would refuse it: first %s", names[0], BalancerAdvice)
		}
	}
	return nil
}

// describeBalancer adds what is wrong with the load balancer's certificate, in the directory that issues it.
func (c *Config) describeBalancer(authorities []*x509.Certificate, status *wire.NodeStatus) {
	if _, err := os.Stat(c.keyPath(caPair + keyExtension)); err != nil || len(c.Balancers) == 0 {
		return
	}
	warn := func(what string) { status.Warnings = append(status.Warnings, what+": "+BalancerAdvice) }
	cert := c.balancerCertificate()
	if cert == nil {
		warn("the load balancer has no certificate")
		return
	}
	for _, name := range c.balancersNotIn(cert) {
		warn("the load balancer's certificate lacks the name " + name)
	}
	if !slices.ContainsFunc(authorities, func(ca *x509.Certificate) bool { return cert.CheckSignatureFrom(ca) == nil }) {
		warn("the load balancer's certificate is from a CA that has been replaced")
	}
	noteExpiry(status, "the load balancer's certificate", cert, BalancerAdvice)
}
