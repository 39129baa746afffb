package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"strconv"
)

// Identity is what a certificate says.
type Identity struct {
	Name, Role string
	// Generation rises with each certificate for the name. The first release's have 0.
	Generation uint64
	// Holder is the name in the certificate if that is a spare's, and a Resolver has given it a node's name and role.
	Holder string
}

// IdentityOf reads a certificate's subject. It verifies nothing.
func IdentityOf(cert *x509.Certificate) Identity {
	id := Identity{Name: cert.Subject.CommonName}
	if units := cert.Subject.OrganizationalUnit; len(units) > 0 {
		id.Role = units[0]
	}
	id.Generation, _ = strconv.ParseUint(cert.Subject.SerialNumber, 10, 64) // 0 if it has none
	return id
}

// Trust says who one end of a connection is, and whom it talks to. Both may change.
type Trust interface {
	// TLS is called for each new connection. Its NextProtos, if any, are terms that
	// the other end must share, or its calls are refused.
	TLS() *tls.Config
	// Generation is that of this end's own certificate. It is called for every message, so it must be quick.
	Generation() uint64
	// Admit returns an error if a certificate of a trusted CA no longer counts.
	// It is called for every message, so it must be quick.
	Admit(Identity) error
}

// ErrUnheardOf is in Admit's error for a certificate that may be newer than all that this end knows.
var ErrUnheardOf = errors.New("if that is new, picket status tells the cluster of it")

// A Gossiper is a Trust whose revocations travel with replies. A caller has heard of all that a server knows
// before it reads that server's reply, so it can't combine the reply with those of nodes that have been replaced.
type Gossiper interface {
	// Revoked returns the encoded revocations, or nil if there are none. The pointer changes only when they do.
	// It is called for every reply, so it must be quick.
	Revoked() *[]byte
	// Hear takes in another node's Revoked. It must not block.
	Hear(encoded []byte)
}

// A Resolver is a Trust by which a spare's certificate can stand for the node whose place the spare has taken.
type Resolver interface {
	// Resolve returns who the holder of a certificate is now. It is called for every message, so it must be quick.
	Resolve(certified Identity) Identity
	// CertifiedName returns the name that a node's certificate must have.
	CertifiedName(node string) string
}

func resolve(trust Trust, certified Identity) Identity {
	if resolver, ok := trust.(Resolver); ok {
		return resolver.Resolve(certified)
	}
	return certified
}

func certifiedName(trust Trust, node string) string {
	if resolver, ok := trust.(Resolver); ok {
		return resolver.CertifiedName(node)
	}
	return node
}

// fixedTrust admits every certificate of the CA.
type fixedTrust struct{ config *tls.Config }

func (t fixedTrust) TLS() *tls.Config { return t.config }

func (fixedTrust) Generation() uint64 { return 0 }

func (fixedTrust) Admit(Identity) error { return nil }
