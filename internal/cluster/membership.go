package cluster

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// membershipFile, in a node's data directory, keeps the last membership that it saw, in the format of cluster.json.
const membershipFile = "membership.json"

// ErrForeign means that a membership on a disk is another cluster's.
var ErrForeign = errors.New("it is another cluster's membership")

// A membership is what a process has learnt from the cluster, and passes on. The process's own file is not in it,
// since that may have addresses that work on no other host.
type membership struct {
	config  *Config
	message *wire.Membership
}

// KnowsMembership reports whether a node of the role is believed about the membership. Index nodes may lie, and a
// spare may become one.
func (r Role) KnowsMembership() bool { return r == Permissions || r == Versions || r == Gateway }

// MembershipSources returns the nodes of those roles.
func (c *Config) MembershipSources() []Node {
	return c.where(func(node Node) bool { return node.Role.KnowsMembership() })
}

// Membership returns what the process has learnt, which must not be changed. Both are nil until it has learnt anything.
func (l *Live) Membership() (*Config, *wire.Membership) {
	if known := l.learnt.Load(); known != nil {
		return known.config, known.message
	}
	return nil, nil
}

// Learn merges in a membership that a node or an operator has sent. An empty one changes nothing.
func (l *Live) Learn(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	heard, err := parse(l.Config().Dir, encoded)
	if err != nil {
		return fmt.Errorf("the cluster's membership: %w", err)
	}
	return l.learn(heard)
}

// Recall is Learn for a membership from a disk, which no certificate vouches for. It returns its digest.
func (l *Live) Recall(encoded []byte) (digest uint64, _ error) {
	own := l.Config()
	kept, err := parse(own.Dir, encoded)
	if err != nil {
		return 0, err
	}
	if !slices.ContainsFunc(own.everyCA(), func(ca string) bool { return slices.Contains(kept.CAs, ca) }) {
		return 0, ErrForeign
	}
	return kept.ChangesDigest(), l.learn(kept)
}

// ShareFile puts into the membership whatever only this process's cluster.json has.
func (l *Live) ShareFile() error {
	l.mu.Lock()
	file := l.file.Clone()
	l.mu.Unlock()
	if known, _ := l.Membership(); known != nil {
		if err := file.checkRevocationsBeyond(known); err != nil {
			return err
		}
	}
	file.Shared, file.CAs = true, file.everyCA()
	return l.learn(file)
}

// ShareHostsFile is ShareFile for a node. Once the cluster has a membership, a file without a checksum adds nothing
// to it but the CAs that the host trusts: no command there has changed it, so any other difference is damage.
func (l *Live) ShareHostsFile() error {
	l.mu.Lock()
	file := l.file
	l.mu.Unlock()
	known, _ := l.Membership()
	if file.guarded || known == nil {
		return l.ShareFile()
	}
	known = known.Clone()
	known.CAs = union(known.CAs, file.everyCA())
	return l.learn(known)
}

// everyCA adds the CAs that are trusted now to those that the cluster has had.
func (c *Config) everyCA() []string {
	trusted, _ := c.Authorities() // a process that can't read them reaches nobody
	var fingerprints []string
	for _, ca := range parseCertificates(trusted) {
		sum := sha256.Sum256(ca.Raw)
		fingerprints = append(fingerprints, hex.EncodeToString(sum[:8]))
	}
	return union(c.CAs, fingerprints)
}

// learn saves a change before the process acts on it, so that a restart doesn't bring a replaced node back.
func (l *Live) learn(heard *Config) error {
	l.learning.Lock()
	defer l.learning.Unlock()
	if known, message := l.Membership(); known != nil {
		if heard = known.Merge(heard); heard.ChangesDigest() == message.Digest {
			return nil
		}
	}
	encoded, err := heard.Encode()
	if err = errors.Join(err, l.Config().checkSuccessor(l.Config().Merge(heard))); err != nil {
		return fmt.Errorf("the cluster's membership doesn't fit %s: %w; replace that file with any store replica's %s",
			filepath.Join(heard.Dir, configFile), err, membershipFile)
	}
	l.save(heard)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.learnt.Store(&membership{heard, &wire.Membership{Digest: heard.ChangesDigest(), Encoded: encoded}})
	return l.adopt(l.file)
}

// save needs l.learning.
func (l *Live) save(known *Config) {
	if l.saveTo == "" {
		return
	}
	encoded, err := known.encodeAsMembership()
	if err == nil {
		err = replaceFile(l.saveTo, encoded, 0o600)
	}
	if err != nil { // a node must run on a full disk too
		slog.Warn("the membership can't be saved, and will be learned again after a restart", "error", err)
	}
}

// SaveAgain writes the membership in this release's format.
func (l *Live) SaveAgain() {
	l.learning.Lock()
	defer l.learning.Unlock()
	if known, _ := l.Membership(); known != nil {
		l.save(known)
	}
}

// RememberIn reads the membership kept in a data directory, and keeps later ones there.
func (l *Live) RememberIn(dataDir string) error {
	path := filepath.Join(dataDir, membershipFile)
	data, err := os.ReadFile(path)
	if err == nil {
		err = verifyChecksum(data)
	}
	if err == nil {
		_, err = l.Recall(data)
	}
	switch {
	case errors.Is(err, errNewerFormat):
		return fmt.Errorf("%s: %w", path, err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		slog.Warn("the membership will be learned again from the other nodes", "file", path, "error", err)
	}
	l.learning.Lock()
	defer l.learning.Unlock()
	l.saveTo = path
	return nil
}
