package cluster

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// revokedFile, in a node's data directory, keeps the revocations that it has heard of.
	revokedFile = "revoked.json"
	// Format 2 has the layout of format 1. It stops release 0.2.0, which reads no record of the protocol in force.
	revokedFormat = 2
)

type storedRevocations struct {
	Format  int          `json:"format"`
	Revoked []Revocation `json:"revoked"`
}

// A Keyring is one process's certificate, and its knowledge of which others still
// count. It implements transport.Trust, transport.Gossiper and transport.Resolver.
//
// A node keeps the certificate that it started with until Install gives it another.
// If it followed its files, a replaced node that shares a directory with its
// successor would take on the successor's identity. The command line does follow them.
type Keyring struct {
	live *Live
	name string
	keys atomic.Pointer[keys]
	// admitted is derived from a configuration and revoked.
	admitted atomic.Pointer[admitted]

	mu      sync.Mutex
	revoked []Revocation

	// saving is held while files are written, and is taken before mu.
	saving sync.Mutex
	saveTo string // or nowhere
	saved  storedRevocations
}

type keys struct {
	pair        tls.Certificate
	id          transport.Identity // what the pair's certificate says
	authorities []*x509.Certificate
}

type admitted struct {
	config *Config
	// from has the lowest generation that counts, for each name that does.
	from map[string]uint64
	// holders has the spare that has taken each node's place, and places has the reverse.
	holders map[string]string
	places  map[string]Node
	// encoded is the wire.Revocations, or nil if there are none.
	encoded *[]byte
}

// OpenKeyring reads the keys of a node, or of Admin.
func OpenKeyring(live *Live, name string) (*Keyring, error) {
	loaded, err := live.Config().loadKeys(name)
	if err != nil {
		return nil, err
	}
	k := &Keyring{live: live, name: name}
	k.keys.Store(loaded)
	return k, nil
}

func (c *Config) loadKeys(name string) (*keys, error) {
	pair, err := c.loadPair(c.keyPath(name, nodePair))
	if err != nil {
		return nil, fmt.Errorf("reading the key of %s: %w", name, err)
	}
	trusted, err := c.Authorities()
	return &keys{pair: pair, id: transport.IdentityOf(pair.Leaf), authorities: parseCertificates(trusted)}, err
}

func (k *keys) tlsConfig() *tls.Config {
	pool := poolOf(k.authorities)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{k.pair},
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// TLS implements transport.Trust.
func (k *Keyring) TLS() *tls.Config {
	if k.name == Admin {
		if latest, err := k.live.Config().loadKeys(Admin); err == nil {
			k.keys.Store(latest)
		}
	}
	config := k.keys.Load().tlsConfig()
	// Nodes that differ in these would count different majorities, or compare vectors that have nothing in common.
	config.NextProtos = []string{k.live.Config().storeSizes(), k.live.Config().Settings.Embedding.String()}
	return config
}

// Generation implements transport.Trust.
func (k *Keyring) Generation() uint64 { return k.keys.Load().id.Generation }

// Peer returns a new connection to a node.
func (k *Keyring) Peer(name string) *transport.Peer {
	return transport.NewPeerWith(name, k.live.addrOf(name), k)
}

func (k *Keyring) table() *admitted {
	if table := k.admitted.Load(); table != nil && table.config == k.live.Config() {
		return table
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.derive()
}

// Admit implements transport.Trust.
func (k *Keyring) Admit(id transport.Identity) error {
	table, certified := k.table(), cmp.Or(id.Holder, id.Name)
	switch from, listed := table.from[certified]; {
	case from == forEver:
		return fmt.Errorf("%s is retired", certified)
	case table.holders[id.Name] != id.Holder && table.holders[id.Name] != "" && !planted.On(planted.ReplacedAdmitted):
		return fmt.Errorf("%s has taken the place of %s", table.holders[id.Name], id.Name)
	case !listed && slices.Contains(table.config.Spent, certified):
		return fmt.Errorf("%s has lost the place that it had taken, and a spare is used only once", certified)
	case !listed && id.Role == string(Spare):
		return nil // a spare is given no data, and may be a witness that this node's disk has forgotten
	case !listed && table.config.Shared:
		return fmt.Errorf("%s has not heard of %s; %w", k.name, certified, transport.ErrUnheardOf)
	case !listed:
		return fmt.Errorf("%s is not in the cluster.json of %s; if it is new, copy that file to every host",
			id.Name, k.name)
	case id.Generation < from:
		return fmt.Errorf("this certificate of %s was revoked by picket move or picket rotate; picket "+
			"bundle gives the new one", certified)
	}
	return nil
}

// Resolve implements transport.Resolver.
func (k *Keyring) Resolve(id transport.Identity) transport.Identity {
	if id.Role != string(Spare) {
		return id
	}
	if node, ok := k.table().places[id.Name]; ok {
		id.Name, id.Role, id.Holder = node.Name, string(node.Role), id.Name
	}
	return id
}

// CertifiedName implements transport.Resolver.
func (k *Keyring) CertifiedName(node string) string { return cmp.Or(k.table().holders[node], node) }

// derive needs k.mu.
func (k *Keyring) derive() *admitted {
	config := k.live.Config()
	for _, r := range config.Revoked {
		if r.Below > revokedBelow(k.revoked, r.Name) {
			k.revoked = raise(k.revoked, r)
		}
	}
	table := &admitted{config: config, from: map[string]uint64{Admin: 0}}
	table.holders, table.places = map[string]string{}, map[string]Node{}
	for _, node := range config.Processes() {
		table.from[node.Name], table.from[node.ProcessName()] = 0, 0
		if node.Holder != "" {
			table.holders[node.Name] = node.Holder
			table.places[node.Holder], _ = config.Process(node.Holder)
		}
	}
	for _, r := range k.revoked {
		if _, listed := table.from[r.Name]; listed || r.Below == forEver {
			table.from[r.Name] = r.Below
		}
	}
	if encoded, _ := encodeRevocations(k.revoked).MarshalVT(); len(encoded) > 0 { // bytes always encode
		table.encoded = &encoded
		if old := k.admitted.Load(); old != nil && old.encoded != nil && slices.Equal(*old.encoded, encoded) {
			table.encoded = old.encoded
		}
	}
	k.admitted.Store(table)
	return table
}

// IsRetired reports whether a name is revoked for good, by the configuration or by what other nodes have said.
func (k *Keyring) IsRetired(name string) bool { return k.table().from[name] == forEver }

// RetiredGateways counts the gateways of which IsRetired is true.
func (k *Keyring) RetiredGateways() (n int) {
	for name, below := range k.table().from {
		if (Revocation{Name: name, Below: below}).RetiresGateway() {
			n++
		}
	}
	return n
}

// AdmitSelf returns an error once the process's own certificate no longer counts.
func (k *Keyring) AdmitSelf() error { return k.Admit(k.Resolve(k.keys.Load().id)) }

// Revocations returns all that the process knows.
func (k *Keyring) Revocations() *wire.Revocations {
	k.mu.Lock()
	defer k.mu.Unlock()
	return encodeRevocations(k.revoked)
}

// Revoked implements transport.Gossiper.
func (k *Keyring) Revoked() *[]byte { return k.table().encoded }

// Hear implements transport.Gossiper. The next Learn saves what was heard.
func (k *Keyring) Hear(encoded []byte) {
	var heard wire.Revocations
	if heard.UnmarshalVT(encoded) == nil {
		k.merge(&heard)
	}
}

// Learn takes in the revocations that a trusted CA has signed, and saves them.
func (k *Keyring) Learn(heard *wire.Revocations) error {
	k.merge(heard)
	return k.save()
}

func (k *Keyring) merge(heard *wire.Revocations) {
	k.mu.Lock()
	defer k.mu.Unlock()
	news := false
	for _, message := range heard.GetRevocations() {
		r := Revocation{Name: message.Name, Below: message.Below, Signature: message.Signature}
		if r.Below > revokedBelow(k.revoked, r.Name) &&
			signedByAny(k.keys.Load().authorities, r.statement(), r.Signature) {
			k.revoked, news = raise(k.revoked, r), true
		}
	}
	if news {
		k.derive()
	}
}

// save writes the revocations if there are new ones. It doesn't hold k.mu meanwhile,
// since a slow disk must not hold up Admit.
func (k *Keyring) save() error {
	k.saving.Lock()
	defer k.saving.Unlock()
	k.mu.Lock()
	revoked := k.revoked
	k.mu.Unlock()
	sameHeight := func(a, b Revocation) bool { return a.Name == b.Name && a.Below == b.Below }
	file := storedRevocations{Format: revokedFormat, Revoked: revoked}
	if k.saveTo == "" || file.Format == k.saved.Format && slices.EqualFunc(revoked, k.saved.Revoked, sameHeight) {
		return nil
	}
	data, err := json.Marshal(file)
	if err == nil {
		err = replaceFile(k.saveTo, data, 0o600)
	}
	if err == nil {
		k.saved = file
	}
	return err
}

// RememberIn reads the revocations kept in a data directory, and keeps later ones there.
// Call it before the keyring is shared.
func (k *Keyring) RememberIn(dataDir string) error {
	path := filepath.Join(dataDir, revokedFile)
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var file storedRevocations
	if err == nil && json.Unmarshal(data, &file) != nil {
		slog.Warn("a damaged file will be learned again from the other nodes", "file", path)
	} else if file.Format > revokedFormat {
		return fmt.Errorf("%s has format %d, and this release reads format %d: run a newer release",
			path, file.Format, revokedFormat)
	}
	err = k.Learn(encodeRevocations(file.Revoked))
	k.saveTo = path
	return err
}

// Install checks new keys, writes them to the node's directory, and uses them for new connections.
func (k *Keyring) Install(self Node, req *wire.InstallRequest) error {
	k.saving.Lock()
	defer k.saving.Unlock()
	config, next := k.live.Config(), *k.keys.Load()
	if len(req.Authorities) > 0 {
		if !signedByAny(next.authorities, authoritiesStatement(req.Authorities), req.Signature) {
			return errors.New("the list of CAs is signed by none that this node trusts")
		}
		next.authorities = parseCertificates(req.Authorities)
	}
	if len(req.NodePair) > 0 {
		var err error
		if next.pair, err = Pair(req.NodePair).at(time.Now()); err != nil {
			return err
		}
	}
	next.id = transport.IdentityOf(next.pair.Leaf)
	if err := errors.Join(next.check(self), k.Admit(next.id)); err != nil {
		return err
	}
	if len(req.Authorities) > 0 {
		if err := config.writeKey(config.keyPath(caPair+certExtension), req.Authorities); err != nil {
			return err
		}
	}
	if len(req.NodePair) > 0 {
		if next.id.Generation < config.generationOnDisk(self.ProcessName()) {
			return errors.New("a later command has issued a newer certificate")
		}
		if err := config.writePairs(self, req); err != nil {
			return err
		}
	}
	k.keys.Store(&next)
	return nil
}
