package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"time"
)

const (
	day             = 24 * time.Hour
	certificateLife = 10 * 365 * day
	// Certificates start in the past, so that a host with a slow clock accepts them.
	certificateSlack = 7 * day
	// Safari refuses a server's certificate that lasts longer than longestAPILife. So a
	// gateway gets a series of shorter ones, and turns to each as it becomes due.
	longestAPILife = 825 * day
	apiLife        = 800 * day
	apiRenewEvery  = 365 * day
	// authorityName begins the name of every cluster's CA.
	authorityName = "Picket cluster "
)

// An Authority is a cluster's own CA.
type Authority struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// Authority reads the CA that issues the cluster's certificates.
func (c *Config) Authority() (Authority, error) {
	key, err := os.ReadFile(c.keyPath(caPair + keyExtension))
	if err != nil {
		return Authority{}, fmt.Errorf("this needs the CA's key, which is where picket init ran: %w", err)
	}
	trusted, err := c.Authorities()
	if err != nil {
		return Authority{}, err
	}
	for _, cert := range parseCertificates(trusted) {
		pair, _ := tls.X509KeyPair(encodeCertificate(cert), key) // it fails for the others
		if private, ok := pair.PrivateKey.(*ecdsa.PrivateKey); ok {
			return Authority{cert: cert, key: private}, nil
		}
	}
	return Authority{}, fmt.Errorf("%s is not the key of a certificate in %s",
		caPair+keyExtension, c.keyPath(caPair+certExtension))
}

// newAuthority returns the pair of a new CA.
func newAuthority() (Pair, error) {
	return Authority{}.issue(certificateLife, &x509.Certificate{
		Subject:               pkix.Name{CommonName: authorityName + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	})
}

// issueNode makes a certificate that transport.IdentityOf can read.
func (a Authority) issueNode(name, role string, generation uint64) (Pair, error) {
	return a.issue(certificateLife, &x509.Certificate{
		Subject: pkix.Name{
			CommonName: name, OrganizationalUnit: []string{role}, SerialNumber: strconv.FormatUint(generation, 10),
		},
		DNSNames:    []string{name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
}

// issueAPI makes certificates that can't be used to call a node.
func (a Authority) issueAPI(hosts ...string) (Pair, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Picket API"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return a.issue(apiLife, template)
}

// issue makes a key, and as many certificates of that life as cover certificateLife.
// The zero Authority has the key sign its own.
func (a Authority) issue(life time.Duration, template *x509.Certificate) (Pair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if a.cert == nil {
		a = Authority{cert: template, key: key}
	}
	pair, err := encodeKey(key)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	for due := now; template.NotAfter.Before(now.Add(certificateLife)); due = due.Add(apiRenewEvery) {
		template.NotBefore, template.NotAfter = due.Add(-certificateSlack), due.Add(life)
		der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key.Public(), a.key)
		if err != nil {
			return nil, err
		}
		pair = append(pair, encodeCertificate(&x509.Certificate{Raw: der})...)
	}
	return pair, nil
}

// sign vouches for a statement that any node may pass on.
func (a Authority) sign(statement []byte) ([]byte, error) {
	digest := sha256.Sum256(statement)
	return ecdsa.SignASN1(rand.Reader, a.key, digest[:])
}

// signedByAny reports whether one of the CAs signed a statement.
func signedByAny(authorities []*x509.Certificate, statement, signature []byte) bool {
	return slices.ContainsFunc(authorities, func(ca *x509.Certificate) bool {
		return ca.CheckSignature(x509.ECDSAWithSHA256, statement, signature) == nil
	})
}
