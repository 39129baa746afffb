// Package smb reads a Windows or Samba share: its files, and who may open each.
package smb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cloudsoda/go-smb2"

	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/connect/filetree"
)

// A Server implements filetree.Server.
type Server struct {
	connect.Config
	// isWindows says that the server keeps no Unix list beside a descriptor, which no answer of a server tells.
	// One that runs on Unix still refuses those who may not traverse the folders above a file.
	isWindows bool
	share     string
	// domain is as the last walk found it.
	domain atomic.Value
}

// New checks the address, and doesn't reach the server yet.
func New(config connect.Config, isWindows bool) (*Server, error) {
	share := strings.Trim(config.URL.Path, "/")
	if share == "" || strings.ContainsAny(share, `/\`) {
		return nil, errors.New("the address must name one whole share, as smb://HOST/SHARE")
	}
	return &Server{Config: config, isWindows: isWindows, share: share}, nil
}

// Domain implements filetree.Server.
func (s *Server) Domain() string {
	domain, _ := s.domain.Load().(string)
	return domain
}

// patience is how long a server may take over one step.
const patience = time.Minute

// A session is one connection. A server may give each a single thread, so work that is to run side by side takes several.
type session struct {
	*smb2.Session
	share *smb2.Share
	conn  net.Conn
	stop  func() bool
	// pipes has the services that have been called, by their names. policy is a handle of the security authority's.
	pipes  map[string]*smb2.File
	policy []byte
}

// A watchedConn fails once the server has been silent for too long, and with it every call that waits.
type watchedConn struct{ net.Conn }

func (c watchedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	_ = c.SetDeadline(time.Now().Add(patience)) // it fails only if the connection has
	return n, err
}

// These statuses are in MS-ERREF.
const (
	statusDeletePending    = 0xC0000056
	statusSharingViolation = 0xC0000043
	statusLockConflict     = 0xC0000054
	statusBadNetworkName   = 0xC00000CC
)

// refusedLogins is a wrong name or password, and an account that is restricted, expired, disabled or locked.
// The last is "not found", which Samba gives for a wrong password.
var refusedLogins = map[uint32]bool{
	0xC0000064: true, 0xC000006A: true, 0xC000006D: true, 0xC000006E: true, 0xC0000071: true, 0xC0000072: true, 0xC0000193: true,
	0xC0000224: true, 0xC0000234: true, 0xC0000225: true,
}

func statusOf(err error) uint32 {
	if response, ok := errors.AsType[*smb2.ResponseError](err); ok {
		return response.Code
	}
	return 0
}

// dial returns a session that ends with the context.
func (s *Server) dial(ctx context.Context) (*session, error) {
	host := s.URL.Hostname()
	conn, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "tcp", net.JoinHostPort(host, cmp.Or(s.URL.Port(), "445")))
	if err != nil {
		return nil, fmt.Errorf("the file server can't be reached: %w", err)
	}
	_ = conn.SetDeadline(time.Now().Add(patience))
	c := &session{conn: conn, pipes: map[string]*smb2.File{}, stop: context.AfterFunc(ctx, func() { _ = conn.Close() })}
	login := &smb2.NTLMInitiator{User: s.User, Password: s.Password}
	if domain, user, hasDomain := strings.Cut(s.User, `\`); hasDomain {
		login.Domain, login.User = domain, user
	}
	dialer := &smb2.Dialer{Initiator: login, Negotiator: smb2.Negotiator{RequireMessageSigning: true}}
	if c.Session, err = dialer.DialConn(ctx, watchedConn{conn}, host); err != nil {
		c.Close()
		if refusedLogins[statusOf(err)] {
			return nil, fmt.Errorf("%w by %s for %s; check PICKET_SOURCE_USER and its password: %w", connect.ErrLogin, host, s.User, err)
		}
		return nil, fmt.Errorf("logging in to %s, with signing: %w", host, err)
	}
	if c.share, err = c.Mount(s.share); err != nil {
		c.Close()
		if statusOf(err) == statusBadNetworkName {
			return nil, fmt.Errorf("%s has no share %q, or its disk is not mounted", host, s.share)
		}
		return nil, fmt.Errorf("opening the share %q as %s: %w", s.share, s.User, markRefusal(err))
	}
	return c, nil
}

// Close implements filetree.Reader.
func (c *session) Close() {
	c.stop()
	_ = c.conn.Close()
}

// Open implements filetree.Server.
func (s *Server) Open(ctx context.Context) (filetree.Reader, error) { return s.dial(ctx) }

const errRefused = filetree.Unreadable("the server doesn't let the source's account read it")

// markRefusal tells a server that refuses the whole share from one that fails.
func markRefusal(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return errRefused
	}
	return err
}

// blame returns an Unreadable if the server has refused one file or folder. Any other error is the connection's.
func (c *session) blame(err error) error {
	switch status := statusOf(err); {
	case errors.Is(err, fs.ErrNotExist) || status == statusDeletePending:
		return filetree.ErrChanging
	case errors.Is(err, fs.ErrPermission):
		return errRefused
	case status == statusSharingViolation || status == statusLockConflict:
		return filetree.Unreadable("another program has it locked")
	case status != 0:
		if _, lost := c.share.Lstat(""); lost == nil {
			return filetree.Unreadable(fmt.Sprintf("the server refuses it with the status %#x", status))
		}
	}
	return err
}

// Read implements filetree.Reader.
func (c *session) Read(_ context.Context, e *filetree.Entry, to io.Writer) error {
	file, err := c.open(e.Path)
	if err != nil {
		return c.blame(err)
	}
	defer file.Close()
	const largestRead = 1 << 20
	// The struct hides the writer's own way to copy, which would ask for less at a time.
	n, err := io.CopyBuffer(struct{ io.Writer }{to}, io.LimitReader(file, e.Stamp.Size), make([]byte, min(e.Stamp.Size+1, largestRead)))
	if err != nil {
		return c.blame(err)
	}
	info, err := file.Stat()
	if err != nil {
		return c.blame(err)
	}
	if now := info.(*smb2.FileStat); n != e.Stamp.Size || now.Size() != n || now.ModTime().UnixNano() != e.Stamp.Modified || e.Number != "" && numberOf(now) != e.Number {
		return filetree.ErrChanging
	}
	return nil
}

// numberOf passes over the two file ids that mean none (MS-FSCC 2.1.9).
func numberOf(info *smb2.FileStat) string {
	if info.FileId == 0 || info.FileId == math.MaxUint64 {
		return ""
	}
	return strconv.FormatUint(info.FileId, 16)
}
