package directory

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/go-ldap/ldap/v3"

	"larkmoor.example/picket/internal/ingest/connect"
)

const (
	dialTimeout    = 20 * time.Second
	requestTimeout = 2 * time.Minute
	// pageSize is within the default limits of both Active Directory and OpenLDAP.
	pageSize = 500
	// mostReused is how long a reading may stand for a directory that says that nothing has changed.
	mostReused = 5 * time.Minute
	anything   = "(objectClass=*)"
)

type server struct {
	connect.Config
	userAttribute string
	base          string
	tls           *tls.Config
}

func newServer(config connect.Config, options Options) (*server, error) {
	s := &server{Config: config, userAttribute: options.UserAttribute, base: strings.TrimPrefix(config.URL.Path, "/")}
	if config.URL.Scheme != "ldaps" {
		return nil, errors.New("a directory is read only over TLS: write ldaps://")
	}
	if base, err := ldap.ParseDN(s.base); err != nil || len(base.RDNs) == 0 {
		return nil, errors.New("the address must end in a base DN, as ldaps://dc.corp.example/DC=corp,DC=example does")
	}
	s.tls = &tls.Config{MinVersion: tls.VersionTLS12}
	if options.CAFile != "" {
		certificates, err := os.ReadFile(options.CAFile)
		if err != nil {
			return nil, fmt.Errorf("--directory-ca: %w", err)
		}
		if s.tls.RootCAs = x509.NewCertPool(); !s.tls.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("--directory-ca: %s has no certificate in PEM form", options.CAFile)
		}
	}
	return s, nil
}

// A session is one connection, for one reading.
type session struct {
	*server
	conn interface {
		Search(*ldap.SearchRequest) (*ldap.SearchResult, error)
	}
	// controls go with every search.
	controls []ldap.Control
	// isWindows is false of a server that names its vendor, as Samba does.
	isWindows bool
}

func (s *server) read(ctx context.Context, last *reading) (*reading, error) {
	began := time.Now()
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout}, Config: s.tls}
	socket, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(s.URL.Hostname(), cmp.Or(s.URL.Port(), ldap.DefaultLdapsPort)))
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return nil, fmt.Errorf("%w; name the host as its certificate does, and pass its authority's certificate as --directory-ca", err)
	} else if err != nil {
		return nil, fmt.Errorf("can't reach the directory: %w", err)
	}
	conn := ldap.NewConn(socket, true)
	conn.SetTimeout(requestTimeout)
	conn.Start()
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if err := conn.Bind(s.User, s.Password); ldap.IsErrorAnyOf(err, ldap.LDAPResultInvalidCredentials, ldap.LDAPResultInvalidDNSyntax) {
		return nil, fmt.Errorf("%w for %s (%s); check the password, and write the account as NAME@DOMAIN or as its DN", connect.ErrLogin, s.User, explain(err))
	} else if err != nil {
		return nil, fmt.Errorf("logging in to the directory: %s", explain(err))
	}
	return (&session{server: s, conn: conn}).read(last, began)
}

func (s *session) read(last *reading, began time.Time) (*reading, error) {
	root, err := s.entry("", "supportedCapabilities", "defaultNamingContext", "dsServiceName", "highestCommittedUSN", "vendorName", "namingContexts")
	if err != nil {
		return nil, err
	}
	s.isWindows = root.GetEqualFoldAttributeValue("vendorName") == ""
	r := &reading{began: began, settings: foldDN(s.base) + " " + strings.ToLower(s.userAttribute)}
	if usn := root.GetEqualFoldAttributeValue("highestCommittedUSN"); usn != "" {
		r.version = usn + " at " + root.GetEqualFoldAttributeValue("dsServiceName") // each controller has its own count
	}
	if last != nil && r.version != "" && r.version == last.version && began.Sub(last.began) < mostReused {
		return last, nil
	}
	if slices.Contains(root.GetEqualFoldAttributeValues("supportedCapabilities"), activeDirectoryOID) {
		err = s.readActive(r, root.GetEqualFoldAttributeValue("defaultNamingContext"))
	} else {
		err = s.readPlain(r, root.GetEqualFoldAttributeValues("namingContexts"))
	}
	if err == nil && !slices.ContainsFunc(r.accounts, func(a account) bool { return a.name != "" }) {
		err = fmt.Errorf("%s sees no account with a name under %s; check the base DN, --user-attribute, and what the account may read", s.User, s.base)
	}
	return r, err
}

// A refusedSearch is the server's word that it won't give all of an answer.
type refusedSearch string

func (r refusedSearch) Error() string { return string(r) }

// search fails unless the answer is whole.
func (s *session) search(req *ldap.SearchRequest) (*ldap.SearchResult, error) {
	req.Controls = append(req.Controls, s.controls...)
	result, err := s.conn.Search(req)
	refused := func(format string, args ...any) error { return refusedSearch(fmt.Sprintf(format, args...)) }
	switch {
	case ldap.IsErrorAnyOf(err, ldap.LDAPResultNoSuchObject, ldap.LDAPResultInsufficientAccessRights):
		return nil, refused("the directory has no %s that %s may read; check the base DN", req.BaseDN, s.User)
	case ldap.IsErrorAnyOf(err, ldap.LDAPResultSizeLimitExceeded, ldap.LDAPResultTimeLimitExceeded, ldap.LDAPResultAdminLimitExceeded):
		return nil, refused("the directory has cut its answer short (%s); raise its limits for %s", explain(err), s.User)
	case ldap.IsErrorWithCode(err, ldap.LDAPResultReferral):
		return nil, refused("another server has %s, and referrals aren't followed; check the base DN", req.BaseDN)
	case err != nil:
		return nil, fmt.Errorf("reading %q: %s", req.BaseDN, explain(err))
	case len(result.Referrals) > 0:
		return nil, refused("part of %s is at %s, and referrals aren't followed; name a base that this server has whole", req.BaseDN, result.Referrals[0])
	}
	return result, nil
}

func explain(err error) string {
	if cause, ok := errors.AsType[*ldap.Error](err); ok && cause.Err != nil {
		return strings.TrimRight(ldap.LDAPResultCodeMap[cause.ResultCode]+": "+cause.Err.Error(), ": \x00\n")
	}
	return err.Error()
}

func (s *session) entry(dn string, attributes ...string) (*ldap.Entry, error) {
	result, err := s.search(&ldap.SearchRequest{BaseDN: dn, Filter: anything, Attributes: attributes})
	if err != nil {
		return nil, err
	}
	if len(result.Entries) != 1 {
		return nil, fmt.Errorf("%s may not read the entry %q", s.User, dn)
	}
	return result.Entries[0], nil
}

// entries reads a subtree in pages. The library's own loop would take a page without its control for the last.
func (s *session) entries(base, filter string, attributes ...string) (entries []*ldap.Entry, _ error) {
	advance, paging := s.Progress("reading the directory", -1), ldap.NewControlPaging(pageSize)
	for {
		page, err := s.search(&ldap.SearchRequest{
			BaseDN: base, Scope: ldap.ScopeWholeSubtree, Filter: filter, Attributes: attributes, Controls: []ldap.Control{paging},
		})
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			for _, a := range e.Attributes {
				a.ByteValues = nil // a second copy of every value
			}
		}
		entries = append(entries, page.Entries...)
		advance(len(page.Entries))
		next, isPaged := ldap.FindControl(page.Controls, ldap.ControlTypePaging).(*ldap.ControlPaging)
		if !isPaged && len(paging.Cookie) > 0 {
			return nil, errors.New("the directory has stopped paging before the end")
		}
		if !isPaged || len(next.Cookie) == 0 {
			return entries, nil
		}
		paging.SetCookie(next.Cookie)
	}
}

// values returns all that an entry has of an attribute, of which Active Directory gives a range at a time. Ranges go by
// position, so a removal between two would make the second skip a value. Each therefore begins with the last one's end.
func (s *session) values(e *ldap.Entry, attribute string) ([]string, error) {
	values, isWhole := rangeIn(e, attribute, 0)
	for !isWhole {
		from := max(len(values)-1, 0)
		more, err := s.entry(plainDN(e.DN), fmt.Sprintf("%s;range=%d-*", attribute, from))
		if err != nil {
			return nil, err
		}
		var next []string
		next, isWhole = rangeIn(more, attribute, from)
		if len(values) == 0 || len(next) == 0 || next[0] != values[from] || len(next) == 1 && !isWhole {
			return nil, fmt.Errorf("the attribute %s of %s has changed while it was read", attribute, plainDN(e.DN))
		}
		values = append(values, next[1:]...)
	}
	return values, nil
}

// rangeIn returns the values from a position on, and whether they are the last.
func rangeIn(e *ldap.Entry, attribute string, from int) (values []string, isLast bool) {
	for _, a := range e.Attributes {
		if bounds, isRange := strings.CutPrefix(strings.ToLower(a.Name), strings.ToLower(attribute)+";range="); isRange {
			if !strings.HasPrefix(bounds, fmt.Sprint(from, "-")) {
				return nil, false
			}
			return a.Values, strings.HasSuffix(bounds, "*")
		}
	}
	return e.GetEqualFoldAttributeValues(attribute), true
}

// nameOf is empty unless the attribute has one value.
func nameOf(e *ldap.Entry, attribute string) string {
	if names := e.GetEqualFoldAttributeValues(attribute); len(names) == 1 {
		return names[0]
	}
	return ""
}

func hasClass(e *ldap.Entry, classes ...string) bool {
	return slices.ContainsFunc(e.GetEqualFoldAttributeValues("objectClass"), func(class string) bool {
		return slices.ContainsFunc(classes, func(wanted string) bool { return strings.EqualFold(class, wanted) })
	})
}
