package cluster

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"time"
)

// A Pair is a private key followed by its certificates, in PEM. There are several
// certificates only if each is to renew the one before.
//
// On disk, NAME.key holds all of it and NAME.pem the first certificate. So a crash
// between the two writes leaves a pair that works. An operator may also put just a
// key in the one file, and any chain for it in the other.
type Pair []byte

func (c *Config) writePair(path string, p Pair) error {
	certs := parseCertificates(p)
	if len(certs) == 0 {
		return errors.New("a pair has no certificate")
	}
	if err := c.writeKey(path+keyExtension, p); err != nil {
		return err
	}
	return c.writeKey(path+certExtension, encodeCertificate(certs[0]))
}

// at returns the certificate that is due at a time, with its key.
func (p Pair) at(now time.Time) (tls.Certificate, error) {
	var due []byte
	for _, cert := range parseCertificates(p) {
		if due == nil || now.After(cert.NotBefore.Add(certificateSlack)) {
			due = encodeCertificate(cert)
		}
	}
	return tls.X509KeyPair(due, p)
}

// loadPair returns the certificate at path that is due now, with its key.
func (c *Config) loadPair(path string) (tls.Certificate, error) {
	key, keyErr := c.readKey(path + keyExtension)
	chain, chainErr := c.readKey(path + certExtension)
	if err := errors.Join(keyErr, chainErr); err != nil {
		return tls.Certificate{}, err
	}
	return parsePair(key, chain, time.Now())
}

func parsePair(key Pair, chain []byte, now time.Time) (tls.Certificate, error) {
	named, err := tls.X509KeyPair(chain, key)
	if own := parseCertificates(key); len(own) > 0 && (err != nil || own[0].Equal(named.Leaf)) {
		return key.at(now)
	}
	return named, err
}

// parseCertificates passes over whatever else the PEM holds.
func parseCertificates(data []byte) (certs []*x509.Certificate) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			certs = append(certs, cert)
		}
	}
	return certs
}

func encodeCertificate(cert *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})
}

func encodeKey(key crypto.PrivateKey) (Pair, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}

func poolOf(certs []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, cert := range certs {
		pool.AddCert(cert)
	}
	return pool
}
