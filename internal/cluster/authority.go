package cluster

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"time"
)

const (
	certificateLife = 10 * 365 * 24 * time.Hour
	// Certificates start in the past, so that a host with a slow clock accepts them.
	certificateSlack = 7 * 24 * time.Hour
)

// authority is a cluster's own CA.
type authority struct {
	cert *x509.Certificate
	key  crypto.PrivateKey
}

func newAuthority(path string) (authority, error) {
	return authority{}.issue(path, &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Picket cluster " + rand.Text()[:8]},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	})
}

func (a authority) issueNode(path, name, role string) error {
	_, err := a.issue(path, &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{role}},
		DNSNames:    []string{name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
	return err
}

// issueAPI makes a certificate that can't be used to call a node.
func (a authority) issueAPI(path, host string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Picket API"},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.ParseIP(loopback)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = append(template.IPAddresses, ip)
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
	_, err := a.issue(path, template)
	return err
}

// issue writes a new pair at path. The zero authority makes it sign itself.
func (a authority) issue(path string, template *x509.Certificate) (authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return authority{}, err
	}
	template.NotBefore = time.Now().Add(-certificateSlack)
	template.NotAfter = time.Now().Add(certificateLife)
	if a.cert == nil {
		a = authority{cert: template, key: key}
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, a.cert, key.Public(), a.key)
	if err != nil {
		return authority{}, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return authority{}, err
	}
	cert, err := x509.ParseCertificate(certDER)
	return authority{cert: cert, key: key}, errors.Join(err,
		writeSecret(path+keyExtension, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})),
		writeSecret(path+certExtension, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER})),
	)
}
