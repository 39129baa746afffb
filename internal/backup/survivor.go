package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/quorum"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/raftlog"
	"larkmoor.example/picket/internal/store/state"
	"larkmoor.example/picket/internal/store/versions"
)

var (
	machines = [...]state.Machine{token.Permissions: permissions.Machine{}, token.Versions: versions.Machine{}}

	errRunning      = errors.New("its node is running: stop the old cluster, so that it takes no more writes")
	errOtherCluster = errors.New("it is neither from the cluster that was backed up, nor from a restore of that backup")
	errEmpty        = errors.New("it has never been used")
)

// A survivor is what one replica of the old cluster's stores knew, with all of its log applied.
// The end of the log may never have been committed, but it may also have been acknowledged.
type survivor struct {
	*state.View
	state *state.State
	of    token.Store
	end   logEnd
	// voters is how many replicas the store had, or 0 if that is not known.
	voters int
	// owners are the replicas whose logs it is the last of. Release 0.1.0 recorded 0 for every one.
	owners []uint64
	// incarnations has, by owner, the latest that has run on one of those disks, and roster the latest
	// that any of them has heard of.
	incarnations, roster map[uint64]incarnation
	// loss is not empty if the store had lost acknowledged writes, and nobody had yet repeated them.
	loss string
	// outrun says that another node has seen a write of the store that no survivor has.
	outrun bool
	// diverged says that the store lost that write and wrote on, so that it may be from any time.
	diverged bool
	// committed is a revision up to which the log is certainly the store's.
	committed uint64
	// lastEntry is when the leader made the last entry, or zero if the log doesn't say.
	lastEntry time.Time
}

// findReplicas returns the directories of store replicas, of index nodes' content, and of witnesses' files,
// at or under the paths. It includes damaged ones.
func findReplicas(paths []string) (stores, contents, witnesses []string, _ error) {
	for _, path := range paths {
		logs, logErr := foldersWith(path, disk.LogName+"/MANIFEST-*")
		blobs, blobErr := foldersWith(path, "*"+blobstore.Suffix)
		nodes, nodeErr := foldersWith(path, store.WitnessPrefix+"*")
		if err := cmp.Or(logErr, blobErr, nodeErr); err != nil {
			return nil, nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		if len(logs) == 0 && len(blobs) == 0 && len(nodes) == 0 {
			return nil, nil, nil, fmt.Errorf("%s holds no data of a store: name a data directory of a permissions or versions node, "+
				"or a directory above it", path)
		}
		stores, contents, witnesses = append(stores, logs...), append(contents, blobs...), append(witnesses, nodes...)
	}
	return distinct(stores), distinct(contents), distinct(witnesses), nil
}

// foldersWith returns the folders at or under a path in which the pattern matches.
func foldersWith(path, pattern string) (folders []string, _ error) {
	root, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	// Disks are often mounted elsewhere, and linked to.
	matches, err := doublestar.Glob(withoutLostAndFound{os.DirFS(root)}, "**/"+pattern, doublestar.WithFailOnIOErrors())
	for _, match := range matches {
		folders = append(folders, filepath.Join(root, match, strings.Repeat("../", 1+strings.Count(pattern, "/"))))
	}
	return slices.Compact(folders), err
}

// withoutLostAndFound hides the folder at the top of a disk that only root may read.
type withoutLostAndFound struct{ fs.FS }

func (f withoutLostAndFound) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(f.FS, name)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Name() == "lost+found" }), err
}

func (f withoutLostAndFound) Stat(name string) (fs.FileInfo, error) { return fs.Stat(f.FS, name) }

// distinct leaves out the folders that it has seen under another name.
func distinct(folders []string) []string {
	var seen []fs.FileInfo
	return slices.DeleteFunc(folders, func(folder string) bool {
		info, err := os.Stat(folder)
		if err != nil {
			return false // opening it will say why
		}
		repeated := slices.ContainsFunc(seen, func(other fs.FileInfo) bool { return os.SameFile(info, other) })
		seen = append(seen, info)
		return repeated
	})
}

// openSurvivor works on a copy in scratch, so that the replica's own files stay as they are.
func openSurvivor(dir, scratch string, m *Manifest) (_ *survivor, err error) {
	if err := checkStopped(dir); err != nil {
		return nil, err
	}
	if err := copyLinkingTables(dir, scratch); err != nil {
		return nil, err
	}
	// A read of damaged files also returns its error.
	d := disk.Disk{FS: vfs.Default, Dir: scratch, Log: slog.New(slog.DiscardHandler), OnFault: func(error) {}}
	log, err := raftlog.Open(d, 0)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	s := &survivor{end: logEnd{Term: log.Last().Term, Index: log.Last().Index}}
	s.voters, s.owners = int(log.Header().Voters), []uint64{uint64(log.Header().Owner)}
	s.readRoster(log.Header().Roster)
	if config, err := cluster.Load(filepath.Join(dir, "..", "..", "..")); err == nil && s.voters == 0 {
		s.voters = max(len(config.ByRole(cluster.Permissions)), len(config.ByRole(cluster.Versions)))
	}
	if s.state, err = state.Open(d, log.Header().Generation); err != nil {
		return nil, err
	}
	if err := s.load(dir, log, m); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *survivor) load(dir string, log *raftlog.Log, m *Manifest) (err error) {
	_, history := s.state.Applied()
	own, node := true, filepath.Base(filepath.Dir(dir))
	switch {
	case history == 0:
		return errEmpty
	case token.SameOrigin(history, m.Permissions.History):
		s.of = token.Permissions
	case token.SameOrigin(history, m.Versions.History):
		s.of = token.Versions
	case strings.HasPrefix(node, string(cluster.Permissions)):
		s.of, own = token.Permissions, false
	case strings.HasPrefix(node, string(cluster.Versions)):
		s.of, own = token.Versions, false
	default:
		return errOtherCluster
	}
	if err := s.replay(log); err != nil {
		return err
	}
	if s.View, err = s.state.View(); err != nil {
		return err
	}
	losses, err := s.Get([][]byte{keys.LossKey}, nil)
	if len(losses) > 0 {
		s.loss = string(losses[0].Value)
	}
	if err != nil || own {
		return err
	}
	// In either store of a restored cluster, this record has the checksums of the backup, or the archive's id.
	marks, err := s.Get([][]byte{keys.RestoredKey}, nil)
	if err == nil && (len(marks) == 0 || !bytes.Contains(marks[0].Value, []byte(m.Archive+m.Versions.SHA256)) ||
		!bytes.Contains(marks[0].Value, []byte(m.Permissions.SHA256))) {
		err = errOtherCluster
	}
	return err
}

// close has no error worth giving: the state is a copy, and about to be deleted.
func (s *survivor) close() { _ = s.state.Close() }

func (s *survivor) history() uint64 { return s.Position.Point.History }

// absorb closes a survivor of the same history whose log is no later, and counts its replicas.
func (s *survivor) absorb(other *survivor) {
	for _, owner := range other.owners {
		if owner == 0 || !slices.Contains(s.owners, owner) {
			s.owners = append(s.owners, owner)
		}
	}
	for owner, known := range other.roster {
		s.roster[owner] = s.roster[owner].orLater(known)
		s.incarnations[owner] = s.incarnations[owner].orLater(other.incarnations[owner])
	}
	s.voters = max(s.voters, other.voters)
	other.close()
}

// An incarnation is one life of a replica. One that starts on an empty disk may have the number of the one before.
type incarnation struct{ number, nonce uint64 }

func (a incarnation) orLater(b incarnation) incarnation {
	if cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.nonce, b.nonce)) < 0 {
		return b
	}
	return a
}

func (s *survivor) readRoster(roster *wire.Roster) {
	s.roster = map[uint64]incarnation{}
	for voter, number := range roster.GetNumbers() {
		s.roster[uint64(voter)+1] = incarnation{number, quorum.Incarnation(roster, voter)}
	}
	s.incarnations = map[uint64]incarnation{s.owners[0]: s.roster[s.owners[0]]}
}

// counted leaves out the disks of replicas that are known to have gone on with another.
func (s *survivor) counted() (n int) {
	for _, owner := range s.owners {
		if s.incarnations[owner] == s.roster[owner] {
			n++
		}
	}
	return n
}

// sharedWith returns a revision up to which a store that has gone back once still has the log of a backup, or 0.
func (s *survivor) sharedWith(backup *Part) uint64 {
	lineage := s.state.Lineage()
	i := slices.IndexFunc(lineage.Terms, func(first *wire.EntryID) bool { return first.Term == lineage.ForkedTerm })
	if n := len(lineage.GivenUp); i < 0 || n == 0 || lineage.GivenUp[n-1] != backup.History {
		return 0
	}
	return min(backup.Revision, lineage.Terms[i].Index-1)
}

// isMajority is false for disks that are known to be older than their store's end, however many they are.
func (s *survivor) isMajority() bool {
	const mostVoters = 5
	return !s.outrun && s.counted() > cmp.Or(s.voters, mostVoters)/2
}

// certain returns a revision up to which the survivor has every acknowledged write.
func (s *survivor) certain() uint64 {
	if s.isMajority() {
		return s.end.Index
	}
	return s.committed
}

// knownUntil returns a time before which the log has every write, or zero. Entries have only their leader's time,
// while most clocks had passed the time floor when a write in the log was sent.
func (s *survivor) knownUntil() time.Time {
	if s.lastEntry.IsZero() || s.Position.TimeFloor == 0 {
		return time.Time{}
	}
	return time.UnixMicro(min(s.lastEntry.UnixMicro(), s.Position.TimeFloor)).UTC()
}

// checkStopped looks at the lock that Pebble holds on an open database, without taking it.
func checkStopped(dir string) error {
	file, err := os.Open(filepath.Join(dir, disk.LogName, "LOCK"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_RDLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil || lock.Type == syscall.F_UNLCK {
		return err
	}
	return errRunning
}

func (s *survivor) replay(log *raftlog.Log) error {
	applied, _ := s.state.Applied()
	if !log.Holds(applied) {
		return disk.Damaged("its log doesn't continue its state")
	}
	s.committed = max(applied.Index, log.Header().Commit)
	for index := log.Base().GetIndex() + 1; index <= s.end.Index; index++ {
		entries, err := log.Entries(index, index+1, math.MaxUint64)
		if err != nil {
			return err
		}
		var entry wire.LogEntry
		data := entries[0].Data
		if entry.UnmarshalVT(data) == nil && entry.Time != 0 {
			s.lastEntry = time.UnixMicro(entry.Time).UTC()
		}
		if index <= applied.Index {
			continue
		}
		if err := state.CheckEntry(machines[s.of], data); err != nil {
			return fmt.Errorf("entry %d of its log needs a newer release: %w", index, err)
		}
		if _, err := s.state.Apply(machines[s.of], &wire.EntryID{Term: entries[0].GetTerm(), Index: index}, data); err != nil {
			return err
		}
	}
	return nil
}

// copyLinkingTables copies a replica's directory. Tables are large and never change, so it links to them.
func copyLinkingTables(from, to string) error {
	return fs.WalkDir(withoutLostAndFound{os.DirFS(from)}, ".", func(name string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case strings.HasSuffix(name, ".sst"):
			return os.Symlink(source, target)
		}
		return vfs.Copy(vfs.Default, source, target)
	})
}
