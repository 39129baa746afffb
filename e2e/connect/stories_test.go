//go:build samba

package connect

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/connect/filetree"
	"larkmoor.example/picket/internal/ingest/connect/smb"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/sambatest"
)

type story struct {
	name string
	run  func(*site, company)
}

var stories = []story{
	{"RulesAreSharedAndReadOnlyTheirFiles", rulesAreSharedAndReadOnlyTheirFiles},
	{"LagCloses", lagCloses},
	{"FaultsOpenAndDeleteNothing", faultsOpenAndDeleteNothing},
	{"ADenyDoesNotWaitForAConverter", aDenyDoesNotWaitForAConverter},
	{"ADenyDoesNotWaitForTheWalk", aDenyDoesNotWaitForTheWalk},
	{"AReadChangesNoFile", aReadChangesNoFile},
	{"OldTextGetsNoNewReaders", oldTextGetsNoNewReaders},
	{"AFormerMemberGetsNothingNew", aFormerMemberGetsNothingNew},
	{"AWaitHidesNoFailure", aWaitHidesNoFailure},
	{"PeoplesWordLiesOnTop", peoplesWordLiesOnTop},
	{"ARefusedShareCloses", aRefusedShareCloses},
	{"AWalkThatBreaksOffStillCloses", aWalkThatBreaksOffStillCloses},
	{"ADenyDoesNotWaitForAListing", aDenyDoesNotWaitForAListing},
	{"OddRulesOpenNoMoreThanTheServer", oddRulesOpenNoMoreThanTheServer},
	{"SambasDiskHasItsSay", sambasDiskHasItsSay},
	{"AJoinerGetsNothingThatHerGroupHasLost", aJoinerGetsNothingThatHerGroupHasLost},
	{"AnOvertakenConnectorOpensNothing", anOvertakenConnectorOpensNothing},
	{"WhatIsBeingReadCanBeRenamedAndDeleted", whatIsBeingReadCanBeRenamedAndDeleted},
	{"APurgeReachesTheCopy", aPurgeReachesTheCopy},
	{"OnlyTheConnectorOpensItsRules", onlyTheConnectorOpensItsRules},
	{"AnExportServesNothingUntilItIsConnected", anExportServesNothingUntilItIsConnected},
	{"AnotherDomainEntersOnlyByAFreshTrust", anotherDomainEntersOnlyByAFreshTrust},
}

const (
	letter = "The adjuster found water in the cellar of the house."
	secret = "The claimant is suspected of having opened the valve himself."
)

func (c company) only(names ...string) string {
	rules := "D:P"
	for _, name := range names {
		rules += "(A;OICI;0x1200a9;;;" + c.sids[name] + ")"
	}
	return rules
}

func rulesAreSharedAndReadOnlyTheirFiles(s *site, c company) {
	t := s.t
	s.flags = []string{"--windows"}
	s.domain.SetMember("temps", "ben", true)
	s.readDirectory()
	for i := range 20 {
		s.write(fmt.Sprintf("%d/%d.txt", i%4, i), fmt.Sprint(letter, i), "D:P(D;;FA;;;"+c.sids["temps"]+")(A;;FR;;;"+sambatest.DomainUsers+")")
	}
	first := s.pass()
	require.Equal(t, 20, first.Counts["read"])
	require.Empty(t, first.ClosedMore)
	require.NotRegexp(t, `(doc:claims|folder:claims/).*,(requires|blocked),`, s.picket("export"))
	require.NotEmpty(t, s.served("ana", "0/0.txt"))
	require.Empty(t, s.served("ben", "0/0.txt"))

	// Whoever leaves a denied group is let in, and keeps no copy of its wall, even where that has moved with a file.
	s.write("open.txt", secret, everyoneReads)
	s.pass()
	require.NoError(t, s.admin.Rename("2/2.txt", "moved.txt"))
	s.pass()
	s.domain.SetMember("temps", "ben", false)
	s.readDirectory()
	s.pass()
	require.NotEmpty(t, s.served("ben", "0/0.txt"))
	require.NotEmpty(t, s.served("ben", "moved.txt"))

	s.admin.SetRules("0/0.txt", c.only("ben"))
	require.NoError(t, s.admin.Rename("1", "one"))
	require.Equal(t, 1+5, s.pass().Counts["read"])
	require.Empty(t, s.served("ana", "0/0.txt"))
	require.NotEmpty(t, s.served("ana", "one/1.txt"))

	s.admin.SetRules("0/0.txt", everyoneReads)
	require.Equal(t, 1, s.pass().Counts["read"])
	require.Zero(t, s.pass().Counts["read"])
	require.NotEmpty(t, s.served("ana", "0/0.txt"))
	require.NotContains(t, s.picket("lift"), "claims")

	// A null list lets everybody in, and an empty one nobody.
	s.admin.SetRules("0/0.txt", "D:P")
	s.pass()
	require.Empty(t, s.served("ana", "0/0.txt"))
	require.NoError(t, s.admin.SetSecurityInfoRaw("0/0.txt", smb2.DACLSecurityInformation, nullList{}))
	s.pass()
	require.NotEmpty(t, s.served("ana", "0/0.txt"))

	// A deny of those whom no directory knows can't be left to an empty group.
	for _, sid := range []string{"S-1-5-32-545", "S-1-5-21-7-8-9-1000"} {
		s.admin.SetRules("0/0.txt", "D:P(D;;FA;;;"+sid+")(A;;FR;;;WD)")
		require.True(t, isListed(s.pass(), "0/0.txt"))
		require.Empty(t, s.served("ana", "0/0.txt"))
	}
}

type nullList struct{}

func (nullList) Size() int        { return 20 }
func (nullList) Encode(to []byte) { copy(to, "\x01\x00\x04\x80") }

func lagCloses(s *site, _ company) {
	s.write("a.txt", letter, everyoneReads)
	s.pass()
	require.Equal(s.t, letter, s.served("ana", "a.txt"))
	s.picket("grant", "doc:claims/a.txt", "viewer", "user:ana")
	sambatest.OutwaitLease(s.t, s.client, "claims", s.tryPass)
	require.Empty(s.t, s.served("ana", "a.txt"))
	s.pass()
	require.Equal(s.t, letter, s.served("ben", "a.txt"))
}

func faultsOpenAndDeleteNothing(s *site, c company) {
	t := s.t
	s.account = "reader"
	for i := range 12 {
		s.write(fmt.Sprintf("disk/%d.txt", i), fmt.Sprint(letter, i), "")
	}
	s.write("private/a.txt", secret, "")
	s.write("b.txt", letter, "")
	s.pass()
	fails := func(want string) {
		t.Helper()
		_, err := s.tryPass()
		require.ErrorContains(t, err, want)
		require.NotContains(t, err.Error(), s.password)
	}

	s.password = "not-the-password"
	fails("the login was refused")
	require.Error(t, s.command().Run(), "the loop must end, or it would lock the account")
	s.password = sambatest.Password
	share := s.share
	s.share = "absent"
	fails(`has no share "absent"`)
	s.share = share
	c.Stop()
	fails("can't be reached")
	c.Resume()
	var err error
	s.admin, err = s.domain.Mount(sambatest.Admin, share)
	require.NoError(t, err)
	defer s.admin.Close()
	require.Equal(t, letter, s.served("ana", "b.txt"))

	s.admin.SetRules("private", c.only("ben"))
	s.admin.SetRules("b.txt", c.only("ben"))
	renewed := s.lease()
	fails("nothing in claims/private is served")
	require.NotEqual(t, renewed, s.lease())
	require.Empty(t, s.served("ben", "private/a.txt")+s.served("ben", "b.txt"))
	s.admin.SetRules("private", everyoneAll)
	s.admin.SetRules("b.txt", everyoneAll)

	disk, away := s.domain.Path(share, "disk"), s.domain.Path("away")
	require.NoError(t, os.Rename(disk, away))
	require.NoError(t, s.admin.Mkdir("disk", 0o777))
	renewed = s.lease()
	fails("is a disk not mounted?")
	require.Equal(t, renewed, s.lease(), "half a share is not read whole")
	require.Empty(t, s.served("ana", "disk/0.txt"))
	require.Equal(t, secret, s.served("ana", "private/a.txt"))
	require.NoError(t, os.Remove(disk))
	require.NoError(t, os.Rename(away, disk))

	require.Zero(t, s.pass().Counts["read"])
	resp, err := s.client.GetDocument(t.Context(), &picketv1.GetDocumentRequest{User: "ana", DocumentId: "claims/disk/0.txt"})
	require.NoError(t, err)
	require.EqualValues(t, 1, resp.GetVersion())

	require.NoError(t, s.admin.RemoveAll("disk"))
	fails("--max-removals 12")
	s.pass("--max-removals", "12")
	require.NoDirExists(t, filepath.Join(s.state, "files", "disk"))

	require.NoError(t, s.admin.RemoveAll("private"))
	require.NoError(t, s.admin.Remove("b.txt"))
	fails("2 of 2 files are gone")
	require.Empty(t, s.served("ana", "b.txt"))
	require.FileExists(t, filepath.Join(s.state, "files", "b.txt"))
}

func aDenyDoesNotWaitForAConverter(s *site, c company) {
	t, dir := s.t, s.t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\ntouch %[1]s/began\nwhile [ -d %[1]s -a ! -e %[1]s/go ]; do sleep 0.05; done\ncat \"$1\"\n", dir)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "convert"), []byte(script), 0o700))
	s.write("a.txt", letter, everyoneReads)
	s.pass()
	s.write("scan.tiff", secret, everyoneReads)
	s.follow("--every", "50ms", "--convert", "tiff="+dir+"/convert {in}")
	rig.Eventually(t, "the converter runs", func() bool {
		_, err := os.Stat(filepath.Join(dir, "began"))
		return err == nil
	})
	s.admin.SetRules("scan.tiff", c.only("ben"))
	s.admin.SetRules("a.txt", c.only("ben"))
	rig.Eventually(t, "the deny bites", func() bool { return s.served("ana", "a.txt") == "" })
	require.NoError(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	rig.Eventually(t, "the scan is served", func() bool { return s.served("ben", "scan.tiff") == secret })
	require.Empty(t, s.served("ana", "scan.tiff"))
}

// A meddler lets something happen at the real server between two steps of a pass. The share must have one folder.
type meddler struct {
	filetree.Server
	inWalk                 func([]*filetree.Entry)
	afterRead, afterFolder func()
	isDown                 atomic.Bool
	breaksOff              bool
	// every is the connector's, or 0 for an hour. inListing comes before each listing of all permissions.
	every     time.Duration
	inListing func()
	// locked has the files that can't be read.
	locked []string
	// inAwait comes before each wait for the index.
	inAwait func()
	// inPut comes before each put.
	inPut func()
	// These are the connector's too. asSamba leaves out --windows.
	warn        func(error)
	maxRemovals *int
	asSamba     bool
}

func (m *meddler) Walk(ctx context.Context, wants func(string) bool, found func([]*filetree.Entry)) error {
	if m.isDown.Load() {
		return io.ErrUnexpectedEOF
	}
	err := m.Server.Walk(ctx, wants, func(entries []*filetree.Entry) {
		if act := m.inWalk; act != nil {
			m.inWalk = nil
			act(entries)
		}
		found(entries)
		if m.afterFolder != nil {
			m.afterFolder()
		}
	})
	if m.breaksOff {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (m *meddler) Open(ctx context.Context) (filetree.Reader, error) {
	reader, err := m.Server.Open(ctx)
	return meddlingReader{reader, m}, err
}

type meddlingReader struct {
	filetree.Reader
	*meddler
}

func (r meddlingReader) Read(ctx context.Context, e *filetree.Entry, to io.Writer) error {
	if slices.Contains(r.locked, e.Path) {
		return filetree.Unreadable("another program has it locked")
	}
	err := r.Reader.Read(ctx, e, to)
	if act := r.afterRead; act != nil {
		r.afterRead = nil
		act()
	}
	return err
}

type meddlingCluster struct {
	importer.Cluster
	m *meddler
}

func (c meddlingCluster) ListPermissions(ctx context.Context, req *picketv1.ListPermissionsRequest) (*picketv1.ListPermissionsResponse, error) {
	if req.WithSources && req.PageToken == "" && c.m.inListing != nil {
		c.m.inListing()
	}
	return c.Cluster.ListPermissions(ctx, req)
}

func (c meddlingCluster) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	if c.m.inPut != nil {
		c.m.inPut()
	}
	return c.Cluster.PutDocuments(ctx, req)
}

func (c meddlingCluster) AwaitIndex(ctx context.Context, req *picketv1.AwaitIndexRequest) (*picketv1.AwaitIndexResponse, error) {
	if c.m.inAwait != nil {
		c.m.inAwait()
	}
	return c.Cluster.AwaitIndex(ctx, req)
}

// meddled returns what makes a pass of one connector.
func (s *site) meddled(m *meddler) func() (*connect.Report, error) {
	config := connect.Config{
		Name: "claims", URL: &url.URL{Scheme: "smb", Host: sambatest.Host, Path: s.share}, Login: connect.Login{User: s.account, Password: s.password},
		Cluster: meddlingCluster{importer.Over(s.client), m}, StateDir: s.state, Every: cmp.Or(m.every, time.Hour), MaxLag: time.Hour,
		Progress: connect.Lines(io.Discard, time.Hour), Warn: m.warn, MaxRemovals: m.maxRemovals,
	}
	var err error
	m.Server, err = smb.New(config, s.share == sambatest.WindowsShare && !m.asSamba)
	require.NoError(s.t, err)
	source, err := filetree.New(config, m, importer.Options{})
	require.NoError(s.t, err)
	return func() (*connect.Report, error) { return connect.Once(s.t.Context(), config, source) }
}

func (s *site) passWith(m *meddler) connect.Report {
	report, err := s.meddled(m)()
	require.NoError(s.t, err)
	return *report
}

func aDenyDoesNotWaitForTheWalk(s *site, c company) {
	s.write("a.txt", letter, everyoneReads)
	m := &meddler{}
	pass := s.meddled(m)
	_, err := pass()
	require.NoError(s.t, err)
	s.admin.SetRules("a.txt", c.only("ben"))
	m.afterFolder = func() {
		assert.Eventually(s.t, func() bool { return s.served("ana", "a.txt") == "" }, rig.Patience, 20*time.Millisecond)
	}
	_, err = pass()
	require.NoError(s.t, err)
}

// Samba gives a file that was written on its disk the earliest of its times as its birth, and a read may move that.
func aReadChangesNoFile(s *site, _ company) {
	name := s.domain.Path(s.share, "a.txt")
	require.NoError(s.t, os.WriteFile(name, []byte(letter), 0o666))
	require.NoError(s.t, os.Chtimes(name, time.Now().Add(-time.Hour), time.Time{}))
	s.pass()
	require.Equal(s.t, letter, s.served("ana", "a.txt"))
	require.Zero(s.t, s.pass().Counts["read"])
}

func oldTextGetsNoNewReaders(s *site, c company) {
	t := s.t
	// The file is closed just after it was read.
	s.write("a.txt", secret, everyoneReads)
	s.passWith(&meddler{afterRead: func() { s.admin.SetRules("a.txt", c.only("ben")) }})
	require.Empty(t, s.served("ana", "a.txt"))
	require.Equal(t, secret, s.served("ben", "a.txt"))

	// It is cleaned and opened between a walk's sight of its stamp and of its rules.
	report := s.passWith(&meddler{inWalk: func(entries []*filetree.Entry) {
		s.write("a.txt", letter, everyoneReads)
		entries[0].Rule = &filetree.Rule{}
	}})
	require.Empty(t, s.served("ana", "a.txt"))
	require.True(t, isListed(report, "a.txt"))
	s.passWith(&meddler{})
	require.Equal(t, letter, s.served("ana", "a.txt"))

	// It is cleaned and opened, and the connector dies after it has copied the file.
	s.write("a.txt", secret, c.only("ben"))
	s.passWith(&meddler{})
	s.write("a.txt", letter, everyoneReads)
	dying := &meddler{}
	dying.afterRead = func() { dying.isDown.Store(true) }
	_, err := s.meddled(dying)()
	require.Error(t, err)
	require.Empty(t, s.served("ana", "a.txt"))
	require.Zero(t, s.passWith(&meddler{}).Counts["read"])
	require.Equal(t, letter, s.served("ana", "a.txt"))

	// It is opened as it becomes unreadable, so that an import keeps its last text.
	s.write("a.txt", secret, c.only("ben"))
	s.passWith(&meddler{})
	s.write("a.txt", "half a file\xff\xfe\x00", everyoneReads)
	require.True(t, isListed(s.passWith(&meddler{}), "a.txt"))
	require.Empty(t, s.served("ana", "a.txt"))
	require.Zero(t, s.passWith(&meddler{}).Counts["rules_changed"])
}

// Ana leaves a group while the directory's connector is away. The group then gets an old file, a new one, or new text.
func aFormerMemberGetsNothingNew(s *site, c company) {
	t := s.t
	s.domain.SetMember("legal", "cleo", true)
	defer s.domain.SetMember("legal", "cleo", false)
	s.write("opened.txt", secret, c.only("ben"))
	s.write("edited.txt", letter, c.only("legal"))
	for _, change := range []struct {
		name string
		make func()
	}{
		{"opened.txt", func() { s.admin.SetRules("opened.txt", c.only("legal")) }},
		{"new.txt", func() { s.write("new.txt", secret, c.only("legal")) }},
		{"edited.txt", func() { s.write("edited.txt", secret, "") }},
	} {
		s.domain.SetMember("legal", "ana", true)
		s.write("closed.txt", letter, everyoneReads)
		s.readDirectory()
		s.pass()
		s.stopAnswering()
		s.domain.SetMember("legal", "ana", false)
		change.make()
		before := s.lease()
		share := s.command("--once", "--every", "50ms")
		require.NoError(t, share.Start())
		rig.Eventually(t, "the share waits, or has ended", func() bool { return len(s.note(t.Context(), "claims").WaitsFor) > 0 || s.lease() != before })
		require.NotEqual(t, secret, s.served("ana", change.name))
		rig.Eventually(t, "status names the directory", func() bool {
			out, _ := rig.Run(t, "status", "--dir", s.cluster.Dir)
			return regexp.MustCompile(`claims +smb .* staff\n`).MatchString(out)
		})

		s.admin.SetRules("closed.txt", c.only("ben"))
		rig.Eventually(t, "a closing doesn't wait", func() bool { return s.served("cleo", "closed.txt") == "" })
		require.NotEqual(t, secret, s.served("ana", change.name))

		s.readDirectory()
		require.NoError(t, share.Wait())
		require.Empty(t, s.served("ana", change.name))
		require.Equal(t, secret, s.served("cleo", change.name))
		s.startAnswering()
	}
}

// The directory's connector never returns, so only the share's own failure can end the pass.
func aWaitHidesNoFailure(s *site, c company) {
	t := s.t
	s.account = "reader"
	s.write("a.txt", letter, everyoneReads)
	s.pass()
	s.stopAnswering()
	s.write("b.txt", secret, everyoneReads)
	var said bytes.Buffer
	share := s.command("--once", "--every", "50ms")
	share.Stderr = &said
	require.NoError(t, share.Start())
	ended := make(chan error, 1)
	go func() { ended <- share.Wait() }()
	rig.Eventually(t, "the share waits", func() bool { return len(s.note(t.Context(), "claims").WaitsFor) > 0 })

	s.admin.SetRules("", c.only("ben"))
	defer s.admin.SetRules("", everyoneAll)
	rig.Eventually(t, "the pass ends", func() bool { return len(ended) > 0 })
	require.Error(t, <-ended)
	require.NotContains(t, said.String(), "canceled")
	require.Contains(t, said.String(), "nothing is served")
}

func peoplesWordLiesOnTop(s *site, c company) {
	t := s.t
	// The source's viewer would open a folder that is in use.
	_, err := s.client.PutDocuments(t.Context(), &picketv1.PutDocumentsRequest{
		Documents: []*picketv1.Document{{Id: "memo", Chunks: []*picketv1.Chunk{{Text: secret}}}},
	})
	require.NoError(t, err)
	s.picket("grant", "doc:memo", "parent", "folder:claims")
	s.write("17/a.txt", strings.Repeat(letter+" ", 3)+"\n\n"+strings.Repeat(secret+" ", 3), everyoneReads)
	s.write("18/b.txt", "The roof has lost four tiles in the storm.", everyoneReads)
	_, err = s.tryPass()
	require.ErrorContains(t, err, "choose another --source")
	s.picket("grant", "doc:memo", "parent", "folder:other")
	s.pass()

	// A folder's wall goes with its new name, and a retracted sentence with its copy.
	s.picket("grant", "folder:claims/17", "blocked", "user:"+walled)
	s.picket("retract", "claims/17/a.txt", "--version", "1", "--chunks", "1")
	require.NoError(t, s.admin.Rename("17", "17 closed"))
	s.write("17 closed/new.txt", "The payment was made on Monday.", everyoneReads)
	s.write("copy.txt", secret, everyoneReads)
	s.pass()
	require.NotEmpty(t, s.served("ana", "17 closed/new.txt"))
	require.Empty(t, s.served(walled, "17 closed/new.txt"))
	require.Contains(t, s.served("ana", "17 closed/a.txt"), letter)
	require.NotContains(t, s.served("ana", "17 closed/a.txt")+s.served("ana", "copy.txt"), secret)

	// A file that somebody has put in another folder still follows the server.
	s.picket("grant", "folder:other", "viewer", connect.Everyone)
	s.picket("grant", "doc:claims/18/b.txt", "parent", "folder:other")
	s.admin.SetRules("18/b.txt", c.only("ben"))
	s.pass()
	require.Empty(t, s.served("ana", "18/b.txt"))
	require.NotEmpty(t, s.served("ben", "18/b.txt"))
}

// Whoever locks a share down may well leave the connector's account out too.
func aRefusedShareCloses(s *site, c company) {
	t := s.t
	s.account = "reader"
	s.write("a.txt", letter, everyoneReads)
	s.pass()
	const open = "D:(A;;0x1f01ff;;;WD)"
	defer s.domain.SetShareRules(s.share, open)
	for _, lock := range []func(){
		func() { s.admin.SetRules("", c.only("ben")) },
		func() { s.domain.SetShareRules(s.share, "D:(A;;0x1200a9;;;"+c.sids["ben"]+")") },
	} {
		lock()
		renewed := s.lease()
		_, err := s.tryPass()
		require.Empty(t, s.served("ana", "a.txt"))
		require.ErrorContains(t, err, "nothing is served")
		require.Equal(t, renewed, s.lease())

		s.domain.SetShareRules(s.share, open)
		s.admin.SetRules("", everyoneAll)
		require.Zero(t, s.pass().Counts["read"])
		require.Equal(t, letter, s.served("ana", "a.txt"))
	}
}

func aWalkThatBreaksOffStillCloses(s *site, c company) {
	t := s.t
	s.account = "reader"
	s.write("a.txt", letter, everyoneReads)
	s.write("b.txt", secret, everyoneReads)
	m := &meddler{}
	pass := s.meddled(m)
	_, err := pass()
	require.NoError(t, err)
	m.breaksOff = true
	renewed := s.lease()
	for _, change := range [][2]string{{"a.txt", "reader"}, {"b.txt", "ben"}} { // the second's rules can't be read
		s.admin.SetRules(change[0], c.only(change[1]))
		_, err = pass()
		require.Error(t, err)
		require.Empty(t, s.served("ana", change[0]))
	}
	require.Equal(t, renewed, s.lease())
}

func aPurgeReachesTheCopy(s *site, _ company) {
	t := s.t
	s.write("a.txt", letter, everyoneReads)
	s.write("17/b.txt", secret, everyoneReads)
	s.pass()
	s.picket("retract", "claims/17/b.txt")
	require.Contains(t, s.picket("purge", "claims/17/b.txt"), "The connector of the source claims")
	pass := func(read int) {
		t.Helper()
		require.Equal(t, read, s.pass().Counts["read"])
		require.NoError(t, filepath.WalkDir(s.state, func(name string, _ os.DirEntry, err error) error {
			text, _ := os.ReadFile(name)
			require.NotContains(t, string(text), secret, name)
			return err
		}))
		require.Equal(t, letter, s.served("ana", "a.txt"))
	}
	pass(0)
	s.write("c.txt", "The roof has lost four tiles in the storm.", everyoneReads)
	pass(1)
	pass(0)

	// The retraction goes on following the file, and its text.
	require.NoError(t, s.admin.Rename("17", "18"))
	pass(1)
	require.Empty(t, s.served("ana", "18/b.txt"))
	s.write("18/b.txt", secret+" He denies it.", "")
	pass(1)
	require.Empty(t, s.served("ana", "18/b.txt"))
	s.write("copy.txt", secret, everyoneReads)
	s.pass()
	require.Empty(t, s.served("ana", "copy.txt"))
	s.write("saved.txt", secret+" The police were told on the same day.", everyoneReads)
	require.NoError(t, s.admin.Remove("18/b.txt"))
	require.NoError(t, s.admin.Remove("copy.txt"))
	s.pass()
	require.NotContains(t, s.served("ana", "saved.txt"), secret)
}

// The import lists the permissions, and so does the taking back of a moved wall.
func aDenyDoesNotWaitForAListing(s *site, c company) {
	s.write("1.txt", letter, everyoneReads)
	s.write("2.txt", "The roof has lost four tiles in the storm.", everyoneReads)
	s.write("b.txt", secret, "D:P(D;;FA;;;"+c.sids["temps"]+")(A;;FR;;;WD)")
	s.pass()
	require.NoError(s.t, s.admin.Rename("b.txt", "c.txt"))
	listings := 0
	s.passWith(&meddler{every: 50 * time.Millisecond, inListing: func() {
		listings++
		name := fmt.Sprint(listings, ".txt")
		s.admin.SetRules(name, c.only("ben"))
		assert.Eventually(s.t, func() bool { return s.served("ana", name) == "" }, rig.Patience, 20*time.Millisecond)
	}})
	require.Equal(s.t, 2, listings)
}

// These have what the nights' rules lack. Ana is in "legal", and ben in no group.
func oddRulesOpenNoMoreThanTheServer(s *site, c company) {
	t := s.t
	s.flags = []string{"--windows"}
	s.domain.SetMember("legal", "ana", true)
	defer s.domain.SetMember("legal", "ana", false)
	s.readDirectory()
	var long strings.Builder
	for i := range 60 {
		fmt.Fprintf(&long, "(A;;FR;;;%s-%d)", sambatest.SID, 9000+i)
	}
	names := strings.NewReplacer("ana", c.sids["ana"], "legal", c.sids["legal"])
	odd := []string{
		"D:P(D;;GR;;;legal)(A;;FR;;;WD)", "D:P(D;;GA;;;legal)(A;;FR;;;WD)", "D:P(A;;GR;;;legal)", "D:P(A;;GA;;;WD)",
		"D:P(D;;0x100000;;;legal)(A;;FR;;;WD)", "D:P(D;;0x80;;;legal)(A;;FR;;;WD)", "D:P(D;;0x8;;;ana)(A;;FR;;;legal)",
		"D:P(A;;0x1;;;ana)(A;;0x120088;;;legal)", "D:P(A;;0x1;;;legal)(D;;0x1;;;ana)(A;;FR;;;WD)", "D:P(A;;0x0;;;WD)",
		"O:legalD:P(A;;FR;;;S-1-3-4)", "O:legalD:P(D;;FR;;;S-1-3-4)(A;;FR;;;WD)", "O:anaD:P(D;;0x20000;;;WD)(A;;FR;;;WD)",
		"O:anaD:P(A;;0x100089;;;WD)", "O:anaD:P(A;;0x2;;;S-1-3-4)(A;;0x100089;;;WD)", "O:anaD:P(D;;FR;;;S-1-3-0)(A;;FR;;;WD)",
		"O:anaG:legalD:P(D;;FR;;;S-1-3-1)(A;;FR;;;WD)", "D:P(D;IO;FA;;;legal)(A;;FR;;;WD)", "D:P(A;IO;FR;;;WD)", "D:P(D;OICIIO;FA;;;legal)(A;;FR;;;WD)",
		"D:(A;;FR;;;ana)(D;ID;FA;;;legal)(A;ID;FR;;;WD)", "D:P(D;;FA;;;S-1-5-2)(A;;FR;;;WD)", "D:P(D;;FA;;;S-1-5-4)(A;;FR;;;WD)",
		"D:P(D;;FA;;;S-1-5-64-10)(A;;FR;;;WD)", "D:P(D;;FA;;;S-1-5-15)(A;;FR;;;WD)", "D:P(D;;FA;;;S-1-2-0)(A;;FR;;;WD)",
		"D:P(D;;FA;;;S-1-5-32-554)(A;;FR;;;WD)", "D:P(D;;FA;;;" + sambatest.DomainUsers + ")(A;;FR;;;ana)",
		"D:P(D;;FA;;;legal)" + long.String() + "(A;;FR;;;WD)", "D:P" + long.String() + "(A;;FR;;;legal)",
	}
	for i, rules := range odd {
		s.write(fmt.Sprint(i, ".txt"), fmt.Sprint(letter, i), names.Replace(rules))
	}
	report := s.pass()
	for _, user := range []string{"ana", "ben"} {
		share, err := s.domain.Mount(user, s.share)
		require.NoError(t, err)
		defer share.Close()
		for i, rules := range odd {
			name := fmt.Sprint(i, ".txt")
			_, err := share.ReadFile(name)
			isServed := s.served(user, name) != ""
			assert.False(t, isServed && err != nil, "%s is served %s", user, rules)
			assert.False(t, !isServed && err == nil && !isListed(report, name), "%s is kept from %s, unlisted", user, rules)
		}
	}
}

func onlyTheConnectorOpensItsRules(s *site, c company) {
	t := s.t
	s.write("17/a.txt", secret, c.only("ben"))
	s.write("b.txt", letter, everyoneReads)
	s.pass()
	gate := regexp.MustCompile(`(?m)^folder:claims/17,requires,([^,\n]+)`).FindStringSubmatch(s.picket("export"))[1]
	_, err := rig.Run(t, "revoke", "--dir", s.cluster.Dir, "folder:claims/17", "requires", gate)
	require.ErrorContains(t, err, "only picket connect")
	s.picket("grant", "doc:claims/17/a.txt", "parent", "folder:claims")
	require.Empty(t, s.served("ana", "17/a.txt"))
	require.Equal(t, secret, s.served("ben", "17/a.txt"))

	s.admin.SetRules("17/a.txt", everyoneReads)
	s.pass()
	require.Equal(t, secret, s.served("ana", "17/a.txt"))

	// The share is retired, and its files get a person's rules.
	s.picket("revoke", connect.Lease("claims"), "member", connect.Everyone)
	require.Empty(t, s.served("ana", "b.txt"))
	_, err = s.client.WritePermissions(t.Context(), &picketv1.WritePermissionsRequest{Source: connect.NotePrefix + "claims", SourceNote: []byte("{}")})
	require.NoError(t, err)
	s.picket("revoke", "folder:claims", "requires", connect.Lease("claims"))
	s.picket("grant", "doc:claims/b.txt", "viewer", "user:ana")
	require.Equal(t, letter, s.served("ana", "b.txt"))
}

// Ana leaves a group after the export, and ben joins it.
func anExportServesNothingUntilItIsConnected(s *site, c company) {
	t, file := s.t, filepath.Join(s.t.TempDir(), "permissions.csv")
	s.domain.SetMember("legal", "ana", true)
	s.readDirectory()
	s.write("a.txt", secret, c.only("legal"))
	s.write("b.txt", letter, "D:P(D;;FA;;;"+c.sids["legal"]+")(A;;FR;;;WD)")
	s.pass()
	require.NoError(t, os.WriteFile(file, []byte(s.picket("export")), 0o600))
	s.picket("import", file)
	require.Equal(t, secret, s.served("ana", "a.txt"), "its own export takes nothing from a cluster")
	s.domain.SetMember("legal", "ana", false)
	s.domain.SetMember("legal", "ben", true)
	defer s.domain.SetMember("legal", "ben", false)

	s.use(rig.Start(t, smallest))
	s.state = t.TempDir()
	out, err := exec.CommandContext(t.Context(), rig.Binary(t), "import", "--dir", s.cluster.Dir, file).CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Contains(t, string(out), "only picket connect")
	_, err = s.tryPass()
	require.ErrorContains(t, err, "no connected directory has that domain")
	require.Empty(t, s.served("ana", "a.txt")+s.served("ben", "b.txt"))
	s.readDirectory()
	s.pass()
	for range 2 {
		got := []string{s.served("ana", "a.txt"), s.served("ben", "a.txt"), s.served("ana", "b.txt"), s.served("ben", "b.txt")}
		require.Equal(t, []string{"", secret, letter, ""}, got)
		s.pass()
	}
	s.picket("import", file)
	require.Empty(t, s.served("ana", "a.txt"))
}

// Zed's domain has no server here, so the test writes the rows that its directory would, and they never lag.
func anotherDomainEntersOnlyByAFreshTrust(s *site, _ company) {
	const other = "S-1-5-21-7-8-9"
	t, req := s.t, &picketv1.WritePermissionsRequest{Source: connect.RuleSource}
	for group, member := range map[string]string{
		connect.Everyone: connect.Principal(other), connect.Principal(other): "user:zed", connect.Visitors(other, sambatest.SID): connect.Principal(other),
	} {
		row := &picketv1.Relationship{Object: group, Relation: "member", Subject: member}
		req.Changes = append(req.Changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: row}})
	}
	_, err := s.client.WritePermissions(t.Context(), req)
	require.NoError(t, err)
	s.write("a.txt", letter, everyoneReads)
	s.pass()
	require.Equal(t, letter, s.served("ana", "a.txt"))
	require.Empty(t, s.served("zed", "a.txt"))

	endTrust := s.domain.Trust(other)
	s.readDirectory()
	s.pass()
	require.Equal(t, letter, s.served("zed", "a.txt"))
	sambatest.OutwaitLease(t, s.client, "staff", func(flags ...string) ([]byte, error) {
		out, err := s.tryDirectory(flags...)
		if err != nil {
			err = fmt.Errorf("%w: %s", err, out)
		}
		return out, err
	})
	require.Empty(t, s.served("zed", "a.txt"))
	s.readDirectory()
	require.Equal(t, letter, s.served("zed", "a.txt"))

	endTrust()
	s.readDirectory()
	require.Empty(t, s.served("zed", "a.txt"))
}
