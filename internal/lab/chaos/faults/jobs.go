package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/audit/verify"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// reshard adds a shard and retires the oldest, so that in time all content has moved. Now and then it reshapes
// the cluster instead, which turns the new shard's nodes into serving copies.
func (t *turn) reshard() error {
	if !t.hasSparePorts() {
		t.skip(noPorts)
		return nil
	}
	t.announce(nil, "adds a shard")
	err := errors.Join(t.picket.Insist(t.Rig.ctx, t.r, nil, "shard add"), t.follow())
	// A command that was repeated may have added two.
	for err == nil && len(t.currentConfig().Shards()) > t.shards {
		t.hold(t.between(0, t.gap))
		if t.r.IntN(4) == 0 && len(t.copies()) <= 2*t.firstCopies && t.hasSparePorts() {
			err = errors.Join(t.reshape(), t.follow())
		} else {
			err = errors.Join(t.retireShard(t.currentConfig().Shards()[0]), t.follow())
		}
	}
	return err
}

func (t *turn) reshape() error {
	t.announce(nil, "reshapes to %d shards", t.shards)
	return t.picket.Insist(t.Rig.ctx, t.r, nil, "shard reshape", "--shards", fmt.Sprint(t.shards))
}

func (t *turn) retireShard(shard int) error {
	t.announce(nil, "retires shard %d", shard)
	retired := func(error) bool {
		config, err := cluster.Load(t.picket.Dir)
		return err == nil && !slices.Contains(config.Shards(), shard)
	}
	return t.picket.Insist(t.Rig.ctx, t.r, retired, "shard retire", fmt.Sprint(shard))
}

// backup is one that was finished.
type backup struct {
	dir string
	history.Restored
}

// backUp replaces the latest backup. It leaves the last writes of a run out of any, so that a restore lacks some.
func (t *turn) backUp() error {
	end, _ := t.ctx.Deadline()
	switch {
	case t.backup == nil:
		return t.insistOnBackup()
	case time.Until(end) > 2*t.gap:
		_ = t.tryBackup() // a fault may fail it
	}
	return nil
}

func (t *turn) insistOnBackup() error {
	err := t.tryBackup()
	for end := time.Now().Add(recoveryLimit); err != nil && time.Now().Before(end); err = t.tryBackup() {
		if !clock.Sleep(t.Rig.ctx, restartDelay) {
			break
		}
	}
	return err
}

func (t *turn) tryBackup() (err error) {
	dir := filepath.Join(t.picket.Dir, "backups", fmt.Sprintf("%08x", t.r.Uint32()))
	e := t.recorder.Start(history.Backup)
	defer t.recorder.Add(e)
	err = t.picket.Fumble(t.Rig.ctx, t.r, "backup", dir)
	if e.End = history.Now(); err != nil {
		e.Code = connect.CodeUnknown
		return errors.Join(err, os.RemoveAll(dir))
	}
	var manifest struct {
		Permissions, Versions struct{ Revision uint64 }
	}
	data, err := os.ReadFile(filepath.Join(dir, "manifest.json"))
	if !t.must(err) || !t.must(json.Unmarshal(data, &manifest)) {
		return nil
	}
	e.Point = history.Point{Permissions: manifest.Permissions.Revision, Versions: manifest.Versions.Revision}
	if t.backup != nil {
		t.must(os.RemoveAll(t.backup.dir))
	}
	t.backup = &backup{dir, history.Restored{Backup: e.Point, Began: e.Start, Ended: e.End}}
	return nil
}

func (t *turn) verify() error {
	_ = t.Rig.verify(t.clients.AuditFrom(false), false) // it can't always reach the stores
	return nil
}

// VerifyAll has picket audit verify check all that a healed cluster still keeps of the clients' responses.
func (r *Rig) VerifyAll() error { return r.verify(r.clients.AuditFrom(true), true) }

func (r *Rig) verify(from history.Time, healed bool) error {
	e := &history.Event{Kind: history.Verify, Start: history.Now(), ReadBack: healed}
	stdout, err := r.picket.Run(r.ctx, "audit verify", "--json", "--all-text",
		"--from", from.Std().Format(time.RFC3339Nano), "--to", e.Start.Std().Format(time.RFC3339Nano))
	var report struct {
		Passed    bool
		Responses int64
		Findings  []history.Finding
	}
	if unreadable := json.Unmarshal(stdout, &report); unreadable != nil {
		return errors.Join(err, unreadable)
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == verify.UncertainExitCode {
		err = nil // gateways are killed on purpose, and the checker counts the responses itself
	}
	e.End = history.Now()
	e.Verification = &history.Verification{
		From: from, To: e.Start, Passed: err == nil, Responses: report.Responses, Findings: report.Findings,
	}
	r.recorder.Add(e)
	return nil
}

// rotate replaces the admin key, the gateways' secret, the certificates and their authority, in turn.
func (t *turn) rotate() error {
	what := []string{"admin-key", "secret", "certificates", "certificates --ca begin"}[t.rotations%4]
	t.rotations++
	t.announce(nil, "%s", what)
	picket := t.picket
	// A rotation of certificates waits for a frozen node, and makes the move that would replace it wait.
	picket.Patience = 10 * time.Second
	rotate := func() error { return picket.Insist(t.Rig.ctx, t.r, nil, "rotate "+what) }
	switch what {
	case "admin-key":
		return t.rotateAdminKey()
	case "certificates --ca begin":
		if err := rotate(); err != nil {
			return err
		}
		t.hold(t.between(0, t.gap))
		return picket.Insist(t.Rig.ctx, t.r, command.Says("no change of CA"), "rotate certificates --ca finish")
	case "secret":
		t.recorder.Note(history.NewSecret, "begins") // for calls that are judged before it ends
		e := t.recorder.Start(history.NewSecret)
		defer func() {
			e.End = history.Now()
			t.recorder.Add(e)
		}()
	}
	return rotate()
}

func (t *turn) rotateAdminKey() error {
	return t.clients.RotateAdminKey(func() (string, error) {
		if err := t.picket.Insist(t.Rig.ctx, t.r, nil, "rotate admin-key"); err != nil {
			return "", err
		}
		return t.currentConfig().AdminKey()
	})
}
