package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/upload"
)

func TestPutReturnsWhileItsInputBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, writer := io.Pipe()
		defer writer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := PutReader(ctx, new(filestest.Store), input, PutOptions{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %v, expected the context's error", err)
		}
		refusing := &filestest.Store{BeforeSave: func(context.Context, chunk.Key) error { return upload.ErrRefused }}
		_, err := PutReader(t.Context(), refusing, io.MultiReader(bytes.NewReader(makeData(chunk.MaxSize, 1)), input), PutOptions{})
		if !errors.Is(err, upload.ErrRefused) {
			t.Fatalf("got %v, expected the refusal", err)
		}
	})
}

func TestEachRefusedChunkIsReportedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &filestest.Store{BeforeSave: func(ctx context.Context, key chunk.Key) error {
			receive(ctx, time.After(time.Duration(1+int(key[0]))*time.Second))
			return cmp.Or[error](context.Cause(ctx), &upload.RefusedError{Key: key, Reason: "full"})
		}}
		data := makeData(4*chunk.MaxSize, 1)
		_, err := PutReader(t.Context(), earlyStore{store}, bytes.NewReader(data), PutOptions{})
		for part := range slices.Chunk(data, chunk.MaxSize) {
			if strings.Count(err.Error(), chunk.Sum(part).String()) != 1 || strings.Count(err.Error(), "\n") != 3 {
				t.Fatalf("expected one line for each of 4 chunks:\n%v", err)
			}
		}
	})
}

func TestPatterns(t *testing.T) {
	for _, test := range []struct {
		pattern, path         string
		isDirectory, expected bool
	}{
		{"*.log", "a/b/c.log", false, true},
		{"/c.log", "a/c.log", false, false},
		{"./c.log", "c.log", false, true},
		{"a/*.log", "a/b/c.log", false, false},
		{"a/**/*.log", "a/b/c.log", false, true},
		{"build/", "a/build", true, true},
		{"build/", "a/build", false, false},
		{"draft [1], final.txt", "a/draft [1], final.txt", false, true},
		{"caf\u00e9", "cafe\u0301", false, true},
		{"latin\xe9", "latin\xe9", false, true},
	} {
		if actual := must(parsePatterns("", []string{test.pattern})).match(test.path, test.isDirectory, false); actual != test.expected {
			t.Errorf("%+v: got %t", test, actual)
		}
	}
}

func FuzzParseIgnoreFile(f *testing.F) {
	f.Add("\ufeff# comment\r\n*.log \r\n!a/**/[bc]/\n", "a/b.log")
	f.Fuzz(func(t *testing.T, text, name string) {
		patterns, err := parseIgnoreFile("", strings.NewReader(text))
		if err == nil && patterns.match(name, false, false) && !patterns.match(name, false, true) {
			t.Fatal("a pattern's verdict depends on the fallback")
		}
	})
}
