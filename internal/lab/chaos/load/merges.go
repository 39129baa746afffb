package load

import (
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/lab/chaos/command"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// Reorganize imports a folder, and again once a file has been merged into another, split or renamed. A person
// restricts the text in its new place, and then yesterday's folder is imported.
func (l *Load) Reorganize(r *rand.Rand, picket command.Runner) error {
	c := l.newTrial(history.StaleFolder)
	root := c.name
	// A file would get the restrictions of any that has gone and had its name.
	main, annex, other := root+"/main."+root+".md", root+"/annex."+root+".md", root+"/filed/other."+root+".md"
	mainText, annexText := paragraphs(r, 6), paragraphs(r, 6)
	annexText[4] = c.text() + " " + annexText[4]
	yesterday := map[string][]string{main: mainText, annex: annexText}

	var today map[string][]string
	switch r.IntN(4) {
	case 0:
		today, c.documents = map[string][]string{main: mainText, other: annexText}, []string{annex, other}
	case 1:
		today = map[string][]string{main: mainText, annex: annexText[:3], other: annexText[3:]}
		c.documents = []string{annex, other}
	default:
		today, c.documents = map[string][]string{main: slices.Concat(mainText, annexText)}, []string{annex, main}
	}
	for _, files := range []map[string][]string{yesterday, today} {
		if err := l.importFolder(r, picket, root, files); err != nil {
			return err
		}
	}
	l.admit(c, relate("folder:"+root, "viewer", c.user()))
	l.restrict(c, oneOf(r, []proto.Message{
		c.retraction(), c.chunkRetraction(l.fetch(c.documents[1])), c.expiry(),
		byHand(add(c.wall())), byHand(setLevel(c.doc(), 2)),
	}), true)

	for _, files := range []map[string][]string{yesterday, today} {
		args, err := writeFolder(picket, root, files)
		if err != nil {
			return err
		}
		_ = picket.Fumble(l.ctx, r, "import", args...) // it may be refused
		l.look(c)
	}
	l.watch(c)
	return nil
}

// importFolder has to succeed in the end, with no help.
func (l *Load) importFolder(r *rand.Rand, picket command.Runner, root string, files map[string][]string) error {
	args, err := writeFolder(picket, root, files)
	if err != nil {
		return err
	}
	return picket.Insist(l.ctx, r, nil, "import", args...)
}

func paragraphs(r *rand.Rand, n int) (texts []string) {
	for range n {
		texts = append(texts, paragraph(r))
	}
	return texts
}
