// Package convert runs the operator's commands, which turn scans and other files into ones that Picket reads.
package convert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kballard/go-shellquote"
)

const (
	// Scan is the kind of a PDF that has pages without text. Any other kind is an extension, in small letters and without its dot.
	Scan = "scan"
	// DefaultLimit is how long one file's conversion may take.
	DefaultLimit = 10 * time.Minute

	maxOutput = 512 << 20
)

// A Command is a program and its arguments.
type Command []string

// A Set has the command for each kind of file.
type Set map[string]Command

var kindName = regexp.MustCompile(`^[a-z0-9]{1,16}$`)

// Add takes a rule such as "scan,tiff=ocrmypdf {in} {out}". Quotes group words as in a shell, and nothing else is special.
func (s Set) Add(rule string) error {
	kinds, line, _ := strings.Cut(rule, "=")
	command, err := shellquote.Split(line)
	if err != nil {
		return err
	}
	if len(command) == 0 || !Command(command).names("{in}") {
		return errors.New("want KINDS=COMMAND with {in} among its arguments, such as 'scan,tiff=ocrmypdf {in} {out}'")
	}
	if command[0], err = exec.LookPath(command[0]); err != nil {
		return err
	}
	if command[0], err = filepath.Abs(command[0]); err != nil {
		return err
	}
	for kind := range strings.SplitSeq(strings.ToLower(kinds), ",") {
		switch kind = strings.TrimPrefix(strings.TrimSpace(kind), "."); {
		case !kindName.MatchString(kind):
			return fmt.Errorf("%q is neither %s nor an extension", kind, Scan)
		case slices.Contains([]string{"txt", "md", "markdown"}, kind):
			return fmt.Errorf("%s files are read as they are", kind)
		case s[kind] != nil:
			return fmt.Errorf("%s has a command already", kind)
		}
		s[kind] = command
	}
	return nil
}

func (c Command) names(placeholder string) bool {
	return slices.ContainsFunc(c[1:], func(word string) bool { return strings.Contains(word, placeholder) })
}

// A Failure says that a command ran, and made nothing of a file. Any other error of Run is no fault of the file.
type Failure struct{ error }

// Run returns what the command makes of some bytes: the one file that it writes at {out} or in {outdir}, or else what it
// prints. The command never learns the file's name, which might pass for an option.
func (c Command) Run(ctx context.Context, extension string, data []byte, limit time.Duration) ([]byte, error) {
	dir, err := os.MkdirTemp("", "picket-convert-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	in, outDir := filepath.Join(dir, "in."+extension), filepath.Join(dir, "out")
	if err := errors.Join(os.WriteFile(in, data, 0o600), os.Mkdir(outDir, 0o700)); err != nil {
		return nil, err
	}
	places := strings.NewReplacer("{in}", in, "{out}", filepath.Join(outDir, "out.pdf"), "{outdir}", outDir, "{tmp}", dir)
	var args []string
	for _, word := range c[1:] {
		args = append(args, places.Replace(word))
	}
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	printed, complaints := &head{room: maxOutput + 1}, &head{room: 64 << 10}
	cmd := exec.CommandContext(limited, c[0], args...)
	cmd.Stdout, cmd.Stderr, cmd.Env = printed, complaints, environment(dir)
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) } // with the programs that it has started
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	switch err, name := cmd.Wait(), filepath.Base(c[0]); {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err != nil && limited.Err() != nil:
		return nil, Failure{fmt.Errorf("%s took longer than --convert-limit %v", name, limit)}
	case err != nil:
		return nil, Failure{fmt.Errorf("%s ended with %w: %.200q", name, err, lastLine(complaints.bytes))}
	}
	output := printed.bytes
	if c.names("{out}") || c.names("{outdir}") {
		output, err = onlyFileIn(outDir)
	}
	if len(output) > maxOutput {
		err = fmt.Errorf("wrote more than %d MiB", maxOutput>>20)
	}
	if err != nil {
		return nil, Failure{fmt.Errorf("%s %w", filepath.Base(c[0]), err)}
	}
	return output, nil
}

// environment keeps the importer's key from a program that parses strangers' files, and puts that program's own
// temporary files where they are deleted.
func environment(dir string) []string {
	return append(slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, "PICKET_") }), "TMPDIR="+dir)
}

func onlyFileIn(dir string) ([]byte, error) {
	entries, err := os.ReadDir(dir)
	if err != nil || len(entries) != 1 || !entries[0].Type().IsRegular() {
		return nil, cmp.Or(err, fmt.Errorf("left %d files, and must write one", len(entries)))
	}
	file, err := os.Open(filepath.Join(dir, entries[0].Name()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxOutput+1))
}

func lastLine(text []byte) string {
	trimmed := strings.TrimSpace(string(text))
	return trimmed[strings.LastIndexByte(trimmed, '\n')+1:]
}

// A head keeps the start of what is written to it.
type head struct {
	bytes []byte
	room  int
}

func (h *head) Write(b []byte) (int, error) {
	h.bytes = append(h.bytes, b[:min(len(b), h.room-len(h.bytes))]...)
	return len(b), nil
}
