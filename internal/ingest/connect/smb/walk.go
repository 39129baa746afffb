package smb

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"sync"

	"github.com/cloudsoda/go-smb2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/ingest/connect/filetree"
)

// walkers is how many folders are read at once, each over a connection of its own.
const walkers = 8

// parts is the owner and the list, and also integrity labels and central policies, which need no privilege.
const parts = smb2.OwnerSecurityInformation | smb2.DACLSecurityInformation | 0x10 | 0x40

// These attributes and tags are in MS-FSCC.
const (
	hiddenAndSystem = 0x0006
	reparsePoint    = 0x0400
	encrypted       = 0x4000
	leadsElsewhere  = 0x20000000
	dfsLink         = 0x8000000A
)

type walk struct {
	*Server
	judge judge
	wants func(string) bool
	found func([]*filetree.Entry)

	// mu guards the rest. changed is signalled when the queue or busy changes.
	mu      sync.Mutex
	changed sync.Cond
	queue   []folder
	busy    int
}

type folder struct {
	*filetree.Entry
	way   *way
	above *folder
}

// Walk implements filetree.Server.
func (s *Server) Walk(ctx context.Context, wants func(string) bool, found func([]*filetree.Entry)) error {
	w := &walk{Server: s, wants: wants, found: found}
	w.judge = judge{source: s.Name, hasUnixLists: !s.isWindows, known: map[judged]*verdict{}, kinds: map[string]sidKind{}}
	w.changed.L = &w.mu
	workers, ctx := errgroup.WithContext(ctx)
	first, err := s.dial(ctx) // alone, so that a wrong password is tried once
	if err != nil {
		return err
	}
	defer first.Close()
	top, err := w.enter(first)
	if err != nil {
		return err
	}
	s.domain.Store(w.judge.domain)
	dir, err := first.open("")
	var info fs.FileInfo
	if err == nil {
		info, err = dir.Stat() // only that of an open folder has its number
		_ = dir.Close()
	}
	if err != nil {
		return fmt.Errorf("reading the share's top folder: %w", markRefusal(err))
	}
	w.queue = []folder{{Entry: newEntry("", info.(*smb2.FileStat)), way: top}}
	workers.Go(func() error { return w.work(ctx, first) })
	for range walkers - 1 {
		workers.Go(func() error { return w.work(ctx, nil) })
	}
	return workers.Wait()
}

// enter reads the server's domain, the share's own rules, and those of its top folder.
func (w *walk) enter(c *session) (*way, error) {
	const unread = "the share's own rules can't be read: %w"
	raw, err := c.shareRules(w.share)
	if err != nil {
		return nil, fmt.Errorf(unread, markRefusal(err))
	}
	if w.judge.domain, err = c.ownDomain(); err != nil {
		return nil, fmt.Errorf("the server doesn't say which domain it is in: %w", markRefusal(err))
	}
	w.judge.checksFolders = true
	if w.isWindows {
		if w.judge.checksFolders, err = c.mayBeUnix(); err != nil {
			return nil, fmt.Errorf("the server doesn't say which system it runs: %w", err)
		}
	}
	own, err := w.judge.shareVerdict(raw)
	if err != nil {
		return nil, fmt.Errorf(unread, err)
	}
	top := w.judge.entrance().through(".", own, false)
	if raw, err = c.share.SecurityInfoRaw("", parts); err == nil {
		top, err = w.into(c, top, ".", raw)
	}
	if err != nil {
		return nil, fmt.Errorf("the rules of the share's top folder can't be read as %s: %w", w.User, markRefusal(err))
	}
	return top, nil
}

func (w *walk) into(c *session, from *way, name string, raw []byte) (*way, error) {
	if !w.judge.checksFolders {
		return &way{Rule: from.Rule}, nil
	}
	v, err := w.judge.verdictOn(raw, toTraverse, c.kindOf)
	if err != nil {
		return nil, err
	}
	return from.through(name, v, true), nil
}

// work reads folders until none is left. Without a session, it dials once it has a folder.
func (w *walk) work(ctx context.Context, c *session) (err error) {
	for err == nil {
		w.mu.Lock()
		for len(w.queue) == 0 && w.busy > 0 {
			w.changed.Wait()
		}
		if len(w.queue) == 0 {
			w.mu.Unlock()
			return nil
		}
		next := w.queue[len(w.queue)-1]
		w.queue, w.busy = w.queue[:len(w.queue)-1], w.busy+1
		w.mu.Unlock()

		var folders []folder
		if c == nil {
			if c, err = w.dial(ctx); err == nil {
				defer c.Close()
			}
		}
		if err == nil {
			folders, err = w.read(c, next)
		}

		w.mu.Lock()
		w.queue, w.busy = append(w.queue, folders...), w.busy-1
		w.changed.Broadcast()
		w.mu.Unlock()
	}
	return err
}

// read lists a folder, and returns those in it. It tells of a large one piece by piece, so that no closing waits for the rest.
func (w *walk) read(c *session, f folder) (folders []folder, _ error) {
	const piece = 1000
	dir, err := c.open(f.Path)
	isOpen := err == nil
	if isOpen {
		defer dir.Close()
	}
	for err == nil {
		var found []smb2.DirEntryPlus
		found, err = dir.ReaddirPlus(piece, parts) // it lists, and then asks for many descriptors in each packet
		entries, more, lost := w.describe(c, f, found)
		if lost != nil {
			return nil, lost
		}
		folders = append(folders, more...)
		if len(entries) > 0 {
			w.found(entries)
		}
	}
	if err == io.EOF { //nolint:errorlint // a wrapped one is a connection's end, and not the folder's
		return folders, nil
	}
	why, isOwn := errors.AsType[filetree.Unreadable](c.blame(err))
	if !isOwn || f.above == nil {
		return nil, fmt.Errorf("listing %s: %w", path.Join(w.share, f.Path), markRefusal(err))
	}
	if isOpen && why != errRefused && why != filetree.ErrChanging {
		why = filetree.ErrBrokeOff
	}
	f.Refused = why
	return nil, nil
}

func (w *walk) describe(c *session, f folder, found []smb2.DirEntryPlus) (entries []*filetree.Entry, folders []folder, _ error) {
	for _, item := range found {
		info := item.FileInfo.(*smb2.FileStat)
		e := newEntry(path.Join(f.Path, info.Name()), info)
		isConcealed := f.IsPassedOver || isHidden(info)
		e.HasNoReader = !isConcealed && !e.IsDir && !w.wants(info.Name())
		e.IsPassedOver = isConcealed || e.HasNoReader
		// Where folders' rules count, a link may lead into one that is hidden.
		if isNoFile(info) || isConcealed && (!w.judge.checksFolders || e.IsDir && snapshots[info.Name()]) || e.IsDir && f.isWithin(e) {
			continue
		}
		entries = append(entries, e)
		var err error
		var into *way
		switch {
		case item.RawSecurityDescriptor == nil && item.Err != nil:
			err = c.blame(item.Err)
		case e.IsDir:
			into, err = w.into(c, f.way, e.Path, item.RawSecurityDescriptor)
		default:
			err = w.describeFile(c, e, info, item.RawSecurityDescriptor, f.way)
		}
		var isOwn bool
		if e.Refused, isOwn = errors.AsType[filetree.Unreadable](err); err != nil && !isOwn {
			return nil, nil, fmt.Errorf("reading the rules of %s: %w", path.Join(w.share, e.Path), err)
		}
		if into != nil {
			folders = append(folders, folder{e, into, &f})
		}
	}
	return entries, folders, nil
}

func newEntry(name string, info *smb2.FileStat) *filetree.Entry {
	return &filetree.Entry{Path: name, IsDir: info.IsDir(), Number: numberOf(info), Stamp: filetree.Stamp{
		Size: info.Size(), Modified: info.ModTime().UnixNano(), Changed: info.ChangeTime.UnixNano(), Born: info.CreationTime.UnixNano(),
	}}
}

const (
	errRules     = filetree.Unreadable("its rules are malformed")
	errEncrypted = filetree.Unreadable("it is encrypted for people whom its rules don't name")
)

func (w *walk) describeFile(c *session, e *filetree.Entry, info *smb2.FileStat, raw []byte, way *way) error {
	v, err := w.judge.verdictOn(raw, toRead, c.kindOf)
	if err != nil {
		return err
	}
	if info.FileAttributes&encrypted != 0 {
		return errEncrypted
	}
	e.Rule = way.to(v)
	e.Stamp.Setting = xxh3.HashSeed(raw, xxh3.HashString(e.Path))
	return nil
}

// isNoFile is true of the links that show themselves, and of names that no path could have.
func isNoFile(info *smb2.FileStat) bool {
	isLink := info.FileAttributes&reparsePoint != 0 && (info.ReparsePointTag&leadsElsewhere != 0 || info.ReparsePointTag == dfsLink)
	return isLink || strings.Trim(info.Name(), ".") == "" || strings.ContainsAny(info.Name(), "/\\\x00")
}

// isHidden is true of the system's own folders, such as the recycle bin, and of the names that an import passes over.
func isHidden(info *smb2.FileStat) bool {
	return info.FileAttributes&hiddenAndSystem == hiddenAndSystem || strings.HasPrefix(info.Name(), ".")
}

// snapshots names the folders in which file systems show earlier states, whose files have the numbers of today's.
var snapshots = map[string]bool{".zfs": true, ".snap": true, ".snapshot": true, ".snapshots": true}

// isWithin finds a link that leads back up, which Samba shows as a plain folder. The top of another disk may share only the number.
func (f *folder) isWithin(e *filetree.Entry) bool {
	if f == nil || e.Number == "" {
		return false
	}
	return f.Number == e.Number && (f.Stamp.Born == e.Stamp.Born || f.Stamp.Modified == e.Stamp.Modified) || f.above.isWithin(e)
}
