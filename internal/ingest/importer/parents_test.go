package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMovedFromCarriesAFolderOnlyToTheSameDocument(t *testing.T) {
	const stored = `{"id": "advice", "chunks": [{"text": "Settle."}]}` + "\n" + `{"id": "leaflet", "chunks": [{"text": "Complain."}]}` + "\n"
	for _, c := range []struct{ id, from, want string }{
		{"advice", `"leaflet"`, "legal"},
		{"both", `"advice", "leaflet"`, ""},
		{"quoting", `"leaflet"], "text_from": ["advice"`, ""},
		{"new", `"leaflet"`, "intranet"},
	} {
		s := newSite(t)
		s.writeText("feed.jsonl", stored)
		s.writeText("rows.csv", "doc:advice,parent,folder:legal\nfolder:legal,viewer,user:lee\n"+
			"folder:intranet,viewer,user:lee\nfolder:intranet,viewer,user:ana\n")
		s.load("feed.jsonl", "rows.csv")
		s.relate("doc:leaflet", "parent", "folder:intranet")
		s.writeText("feed.jsonl", `{"id": "`+c.id+`", "moved_from": [`+c.from+`], "chunks": [{"text": "Both."}]}`+"\n")
		s.load("feed.jsonl")
		require.Equal(t, c.want, s.folderOf(c.id), c.id)
		s.relate("doc:leaflet", "parent", "folder:public")
		require.Equal(t, c.id == "new", s.folderOf(c.id) == "public", c.id)
	}
}

func (s *site) folderOf(id string) string {
	for _, row := range s.rows() {
		if folder, ok := strings.CutPrefix(row, "doc:"+id+",parent,folder:"); ok {
			return folder
		}
	}
	return ""
}

func TestAFeedRenumbersAndRefilesADocumentInOneImport(t *testing.T) {
	s := newSite(t)
	for _, night := range []struct{ id, from, folder string }{{"1", "", "intake"}, {"2", `"1"`, "legal"}, {"3", `"1", "2"`, "board"}} {
		s.writeText("feed.jsonl", `{"id": "`+night.id+`", "moved_from": [`+night.from+`], "chunks": [{"text": "A pipe."}]}`+"\n")
		s.writeText("rows.csv", "doc:"+night.id+",parent,folder:"+night.folder+"\n")
		s.load("feed.jsonl", "rows.csv")
		require.Equal(t, night.folder, s.folderOf(night.id))
	}
}

func TestNamingOnlyAFirstIDBringsBackNoFolderThatTheDocumentHasLeft(t *testing.T) {
	s := newSite(t)
	for _, night := range []struct{ id, from, folder string }{{"1", "", "intake"}, {"2", `"1"`, "legal"}} {
		s.writeText("feed.jsonl", `{"id": "`+night.id+`", "moved_from": [`+night.from+`], "chunks": [{"text": "A pipe."}]}`+"\n")
		s.writeText("rows.csv", "doc:"+night.id+",parent,folder:"+night.folder+"\n")
		s.load("feed.jsonl", "rows.csv")
	}
	s.writeText("feed.jsonl", `{"id": "3", "moved_from": ["1"], "chunks": [{"text": "A pipe."}]}`+"\n")
	s.load("feed.jsonl")
	require.Empty(t, s.folderOf("3"))
}

func TestADeletedFilesEarlierIDReachesItsNameOnlyIfItsTextReturns(t *testing.T) {
	for _, returns := range []bool{false, true} {
		s := newSite(t)
		s.write("hb/draft.md", "a", "b")
		s.write("hb/rest.md", "rest")
		s.load("hb")
		s.move("hb/draft.md", "hb/final.md")
		s.load("hb")
		s.remove("hb/final.md")
		s.load("hb")
		s.writeText("hb/final.md", "Counsel advises settling the Harbour claim for two million before the hearing.\n")
		want := "hb"
		if returns {
			s.write("hb/final.md", "a", "b", "c")
			want = ""
		}
		s.load("hb")
		s.relate("doc:hb/draft.md", "parent", "folder:intranet")
		require.Equal(t, want, s.folderOf("hb/final.md"))
	}
}

func TestNothingNewIsGrantedUnderALevelThatMayBeCut(t *testing.T) {
	base := list("folder:all,viewer,user:ana", "doc:menu,parent,folder:all", "folder:deals,viewer,user:lee")
	for _, command := range list("sync", "import") {
		for object, grants := range map[string][]string{
			"doc:merger":   list("doc:merger,parent,folder:all", "doc:merger,viewer,user:ana"),
			"folder:deals": list("folder:sub,parent,folder:deals", "doc:merger,parent,folder:sub", "doc:merger,viewer,user:ana"),
		} {
			w := newWorld(t)
			w.accepts(command, w.file(base...)...)
			rows := append(append(list(object+",level,1"), base...), grants...)
			for range 2 {
				w.accepts(command, w.rawFile(strings.Join(append(rows[1:], rows[0]), "\n"))...)
				require.True(t, w.has(rows[0]))
				for _, grant := range grants {
					require.False(t, w.has(grant), grant)
				}
			}
			rows[0] += "2"
			w.accepts(command, w.file(rows...)...)
			w.holds(rows)
		}
	}
}
