package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/procfs"

	"larkmoor.example/picket/internal/lab/bench"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

//go:embed schema.sql
var schema string

// postgres is a bench.System. Reads go through a role that row-level security binds.
type postgres struct {
	world        *larkmoor.World
	plans        map[string]int // hnsw.ef_search by kind of user; 0 for exact search
	hnsw         string         // the index's parameters
	owner, asker *pgxpool.Pool
}

func (p *postgres) open(ctx context.Context, url string, connections int) (err error) {
	pool := func(user string) (*pgxpool.Pool, error) {
		config, err := pgxpool.ParseConfig(url)
		if err != nil {
			return nil, err
		}
		config.MaxConns, config.MinConns = int32(connections), int32(connections)
		if user != "" {
			config.ConnConfig.User = user
			config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
				hit, err := conn.LoadType(ctx, "hit")
				if err == nil {
					conn.TypeMap().RegisterType(hit)
					hit, err = conn.LoadType(ctx, "_hit")
				}
				if err == nil {
					conn.TypeMap().RegisterType(hit)
				}
				return err
			}
		}
		return pgxpool.NewWithConfig(ctx, config)
	}
	if p.owner, err = pool(""); err != nil {
		return err
	}
	if err := p.createOnce(ctx, "chunks", schema); err != nil {
		return err
	}
	p.asker, err = pool("searcher")
	return err
}

// createOnce runs the statements unless the relation exists.
func (p *postgres) createOnce(ctx context.Context, relation string, statements ...string) error {
	var exists bool
	if err := p.owner.QueryRow(ctx, "select to_regclass($1) is not null", relation).Scan(&exists); err != nil || exists {
		return err
	}
	for _, statement := range statements {
		if _, err := p.owner.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// AwaitSearchable builds the indexes after the first load, which is much quicker than keeping them up.
func (p *postgres) AwaitSearchable(ctx context.Context) error {
	return p.createOnce(ctx, "chunks_hnsw",
		"create index if not exists chunks_folder on chunks (folder)",
		"cluster chunks using chunks_folder",
		"create index chunks_hnsw on chunks using hnsw (v vector_ip_ops) with ("+p.hnsw+") where not fresh",
		"vacuum (freeze, analyze) chunks")
}

// AwaitTitles has nothing to wait for, since no title is ever withheld.
func (*postgres) AwaitTitles(context.Context, []string) error { return nil }

// AwaitSettled tidies all but the graph, whose vacuum takes about as long as building it.
func (p *postgres) AwaitSettled(ctx context.Context) error {
	var err error
	for _, statement := range []string{
		"vacuum (freeze, analyze) revisions, members, users, folders, docs",
		"select pg_prewarm(oid) from pg_class where relnamespace = 'public'::regnamespace and relkind in ('r', 'i')",
		"checkpoint",
	} {
		if err == nil {
			_, err = p.owner.Exec(ctx, statement)
		}
	}
	return err
}

func encode(s model.Snapshot) string { return fmt.Sprint(s.Permissions, s.Versions, s.Time) }

func (*postgres) Decode(token string) (s model.Snapshot, err error) {
	_, err = fmt.Sscan(token, &s.Permissions, &s.Versions, &s.Time)
	return s, err
}

// Usage adds up the postmaster and its children, living or reaped. The server must be on this machine.
func (p *postgres) Usage(ctx context.Context) []bench.Usage {
	var pidFile string
	err := p.owner.QueryRow(ctx, "select pg_read_file('postmaster.pid')").Scan(&pidFile)
	postmaster, parseErr := strconv.Atoi(strings.Split(pidFile, "\n")[0])
	processes, listErr := procfs.AllProcs()
	if err := errors.Join(err, parseErr, listErr); err != nil {
		fmt.Fprintln(os.Stderr, "no CPU figure:", err)
		return nil
	}
	usage := bench.Usage{Node: "postgres", Role: "postgres"}
	for _, process := range processes {
		if s, err := process.Stat(); err == nil && (s.PID == postmaster || s.PPID == postmaster) {
			usage.CPU += time.Duration(int(s.UTime+s.STime)+s.CUTime+s.CSTime) * 10 * time.Millisecond
			usage.Resident = max(usage.Resident, uint64(s.ResidentMemory()))
		}
	}
	return []bench.Usage{usage}
}

// number turns "g12", "f12" or "d12" into 12, and a user into its principal.
// The benchmark's manifest and its reader, which have no number, are -1.
func number(name string) int32 {
	name = name[strings.IndexByte(name, ':')+1:]
	n, err := strconv.ParseInt(name[1:], 10, 32)
	switch {
	case err != nil:
		return -1
	case name[0] == 'u':
		return int32(larkmoor.UserPrincipal(uint32(n)))
	}
	return int32(n)
}
