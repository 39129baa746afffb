package main

import (
	"database/sql"
	"iter"
	"regexp"
	"slices"
	"strings"

	_ "github.com/mattn/go-sqlite3"
	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/text/words"
)

// A row is a chunk as the peers index it. Its groups are the names of those who may see it, with spaces between.
type row struct{ title, text, groups string }

type fts struct{ *sql.DB }

// openFTS indexes the rows, numbered from 0, unless the file has them already.
func openFTS(path string, rows iter.Seq2[int, row]) (f fts, err error) {
	if f.DB, err = sql.Open("sqlite3", path+"?_journal=OFF&_sync=OFF&_cache_size=-2000000"); err != nil {
		return f, err
	}
	f.SetMaxOpenConns(1)
	if _, err := f.Exec("select 1 from t limit 1"); err == nil {
		return f, nil
	}
	tx, err := f.Begin()
	if err != nil {
		return f, err
	}
	_, err = tx.Exec("create virtual table t using fts5(title, text, groups, content='', tokenize='porter unicode61')")
	if err != nil {
		return f, err
	}
	for i, r := range rows {
		_, err := tx.Exec("insert into t(rowid, title, text, groups) values (?, ?, ?, ?)", i, r.title, r.text, r.groups)
		if err != nil {
			return f, err
		}
	}
	if _, err := tx.Exec("insert into t(t) values ('optimize')"); err != nil {
		return f, err
	}
	return f, tx.Commit()
}

// search returns the ten best rows that match an expression and meet an SQL condition.
func (f fts) search(expression, condition string) (numbers []int, err error) {
	query := "select rowid from t where t match ? and " + condition + " order by bm25(t, 1, 1, 0) limit 10"
	rows, err := f.Query(query, expression)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var number int
		if err := rows.Scan(&number); err != nil {
			return nil, err
		}
		numbers = append(numbers, number)
	}
	return numbers, rows.Err()
}

var wordPattern = regexp.MustCompile(`[\pL\pN]+`)

func wordsOf(text string) []string { return wordPattern.FindAllString(strings.ToLower(text), -1) }

func tellingWordsOf(text string) []string {
	return slices.DeleteFunc(wordsOf(text), func(word string) bool { return words.IsStop(xxh3.HashString(word)) })
}

func anyOf(words []string) string { return `("` + strings.Join(words, `" OR "`) + `")` }
