package lumen_test

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/lumentest"
)

// testNetwork stands in for an archive. A real program gets its network from lumen.LoadNetwork,
// and its publisher from lumen.LoadPublisher.
var testNetwork *lumentest.Network

func TestMain(m *testing.M) {
	var err error
	if testNetwork, err = lumentest.New(context.Background(), lumentest.Options{}); err != nil {
		log.Fatal(err)
	}
	m.Run()
	if err := testNetwork.Close(); err != nil {
		log.Fatal(err)
	}
}

func Example() {
	ctx := context.Background()
	client, err := lumen.NewClient(testNetwork.Network, lumen.ClientOptions{})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	saved, err := client.Put(ctx, strings.NewReader("Hello, archive.\n"), lumen.PutOptions{Publisher: testNetwork.Publisher})
	if err != nil {
		log.Fatal(err)
	}
	file, err := client.Open(ctx, saved.CID, "")
	if err != nil {
		log.Fatal(err)
	}
	defer file.Close()
	if _, err := io.Copy(os.Stdout, file); err != nil {
		log.Fatal(err)
	}
	// Output: Hello, archive.
}

// A directory tree is an fs.FS, so it works with fs.WalkDir, http.FileServerFS and template.ParseFS.
func ExampleClient_FS() {
	ctx, client := context.Background(), testNetwork.Client
	directory, err := os.MkdirTemp("", "example")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	source := filepath.Join(directory, "letters")
	if err := os.CopyFS(source, fstest.MapFS{"1921/may.txt": {Data: []byte("Dear Lucia")}, "1922/june.txt": {}}); err != nil {
		log.Fatal(err)
	}
	saved, err := client.PutPath(ctx, source, lumen.PutOptions{Publisher: testNetwork.Publisher})
	if err != nil {
		log.Fatal(err)
	}

	letters := client.FS(ctx, saved.CID)
	fmt.Println(fs.Glob(letters, "*/*.txt"))
	text, err := fs.ReadFile(letters, "1921/may.txt")
	fmt.Println(string(text), err)
	// Output:
	// [1921/may.txt 1922/june.txt] <nil>
	// Dear Lucia <nil>
}

// A File is an io.ReaderAt, so a ZIP archive can be listed without downloading all of it.
func ExampleClient_Open() {
	ctx, client := context.Background(), testNetwork.Client
	var data bytes.Buffer
	writer := zip.NewWriter(&data)
	if err := errors.Join(writer.AddFS(fstest.MapFS{"scan.tiff": {Data: make([]byte, 1000)}}), writer.Close()); err != nil {
		log.Fatal(err)
	}
	saved, err := client.Put(ctx, &data, lumen.PutOptions{Publisher: testNetwork.Publisher})
	if err != nil {
		log.Fatal(err)
	}

	file, err := client.Open(ctx, saved.CID, "")
	if err != nil {
		log.Fatal(err)
	}
	defer file.Close()
	archive, err := zip.NewReader(file, file.Size())
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(archive.File[0].Name, archive.File[0].UncompressedSize64)
	// Output: scan.tiff 1000
}

func ExampleClient_Stat_errors() {
	cid, err := lumen.ParseCID("bafkr4iarceirceirceirceirceirceirceirceirceirceirceirceirce")
	if err != nil {
		log.Fatal(err)
	}
	switch _, err := testNetwork.Client.Stat(context.Background(), cid, ""); {
	case errors.Is(err, lumen.ErrNotFound):
		fmt.Println("nobody has published it")
	case errors.Is(err, lumen.ErrTimeout):
		fmt.Println("it may exist: try again")
	}
	// Output: nobody has published it
}

func ExampleClient_Check() {
	ctx, client := context.Background(), testNetwork.Client
	saved, err := client.Put(ctx, strings.NewReader("minutes"), lumen.PutOptions{Publisher: testNetwork.Publisher})
	if err != nil {
		log.Fatal(err)
	}
	result, err := client.Check(ctx, saved.CID, lumen.CheckOptions{Repair: true})
	fmt.Println(result.ChunkCount, "chunk,", result.ShortCount, "short,", err)
	// Output: 1 chunk, 0 short, <nil>
}
