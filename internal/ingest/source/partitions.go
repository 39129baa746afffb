package source

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"larkmoor.example/picket/internal/ingest/ignored"
)

// noPartition is the folder of the rows whose value is null.
const noPartition = "__HIVE_DEFAULT_PARTITION__"

// checkPartitions holds each folder NAME=VALUE of a file's path to the rule for an ignored column. Writers move
// the column by which they partition out of the files, and into those names.
func checkPartitions(path string, schema *parquet.Schema, options Options) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	for folder := range strings.SplitSeq(filepath.Dir(path), string(filepath.Separator)) {
		name, value, _ := strings.Cut(folder, "=")
		if plain, err := url.PathUnescape(value); err == nil {
			value = plain
		}
		isInFile := slices.ContainsFunc(schema.Fields(), func(f parquet.Field) bool { return strings.EqualFold(f.Name(), name) })
		if value == "" || value == noPartition || isInFile {
			continue
		}
		_, notNumber := strconv.ParseFloat(value, 64)
		if about := ignored.Find(options.IgnoredColumns, name); about.MayEnd(value, time.Now()) || notNumber != nil && about.MayQualify(value) {
			return fmt.Errorf("its folder %q is a column that the file lacks, and may say when its documents end; "+
				"if so, export that column in the files, and if not, pass --ignore-column %q", folder, name+ignored.NoEnd)
		}
	}
	return nil
}
