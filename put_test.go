package lumen_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen"
)

func TestConcurrentPutsShareAReceiptDirectory(t *testing.T) {
	options := lumen.PutOptions{Publisher: testNetwork.Publisher, ReceiptDirectory: t.TempDir()}
	var uploads errgroup.Group
	for index := range 256 {
		uploads.Go(func() error {
			saved, err := testNetwork.Client.Put(t.Context(), strings.NewReader(fmt.Sprint("upload ", index)), options)
			if err != nil {
				return err
			}
			bundle, err := lumen.OpenReceipts(options.ReceiptDirectory, testNetwork.Network, saved.CID)
			if err != nil {
				return err
			}
			defer bundle.Close()
			_, err = lumen.VerifyReceipts(testNetwork.Network, bundle)
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		t.Fatal(err)
	}
}
