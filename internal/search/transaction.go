package search

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"slices"
)

// transaction runs statements until ctx ends.
type transaction struct {
	ctx  context.Context
	conn *sql.Conn
}

func (t transaction) execute(statement string, arguments ...any) error {
	_, err := t.conn.ExecContext(t.ctx, statement, arguments...)
	return err
}

// scanRow leaves targets unchanged if query has no row.
func (t transaction) scanRow(query string, arguments []any, targets ...any) error {
	if err := t.conn.QueryRowContext(t.ctx, query, arguments...).Scan(targets...); !errors.Is(err, sql.ErrNoRows) {
		return err
	}
	return nil
}

// listRows scans each row of query into the fields that listTargets returns.
func listRows[Row any](t transaction, listTargets func(*Row) []any, query string, arguments ...any) (list []Row, _ error) {
	rows, err := t.conn.QueryContext(t.ctx, query, arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var row Row
		if err := rows.Scan(listTargets(&row)...); err != nil {
			return nil, err
		}
		list = append(list, row)
	}
	return list, rows.Err()
}

// listValues is listRows for a query of one column.
func listValues[Value any](t transaction, query string, arguments ...any) ([]Value, error) {
	return listRows(t, func(value *Value) []any { return []any{value} }, query, arguments...)
}

func (t transaction) getSetting(key string) (value string, err error) {
	err = t.scanRow("SELECT value FROM settings WHERE key = ?", []any{key}, &value)
	return value, err
}

func (t transaction) setSetting(key, value string) error {
	return t.execute("INSERT INTO settings VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2 WHERE value != ?2", key, value)
}

func (t transaction) insertDocuments(table string, documents ...document) error {
	return t.writeDocuments("INSERT INTO "+table+" (rowid, terms) VALUES (?, ?)", documents)
}

func (t transaction) deleteDocuments(table string, documents ...document) error {
	return t.writeDocuments("INSERT INTO "+table+" ("+table+", rowid, terms) VALUES ('delete', ?, ?)", documents)
}

func (t transaction) writeDocuments(text string, documents []document) error {
	if len(documents) == 0 {
		return nil
	}
	statement, err := t.conn.PrepareContext(t.ctx, text)
	if err != nil {
		return err
	}
	defer statement.Close()
	// FTS5 writes a segment whenever a row ID is below the previous one.
	slices.SortFunc(documents, func(a, b document) int { return cmp.Compare(a.rowID, b.rowID) })
	for _, d := range documents {
		if _, err := statement.ExecContext(t.ctx, d.rowID, d.terms+d.sharedTerms); err != nil {
			return err
		}
	}
	return nil
}
