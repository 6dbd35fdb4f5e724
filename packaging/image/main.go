// Command image writes an OCI image of a static lumen binary to standard output, as an archive that
// `docker load` and `podman load` accept. The same arguments give the same bytes.
package main

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

const (
	// userID is the one that distroless images use for an unprivileged user.
	userID        = 65532
	homeDirectory = "/var/lib/lumen"
)

var (
	binaryPath   = flag.String("binary", "", "static lumen binary")
	licensesPath = flag.String("licenses", "", "licenses of everything that it links")
	platformName = flag.String("platform", "linux/amd64", "OS/ARCHITECTURE[/VARIANT] of the binary")
	version      = flag.String("version", "0.0.0", "version of the binary")
	createdAt    = flag.Int64("created", 0, "Unix time of the image and its files")
)

// archiveEntry is a directory if its name ends in a slash.
type archiveEntry struct {
	name    string
	mode    int64
	ownerID int
	data    []byte
}

func main() {
	flag.Parse()
	image, err := buildImage()
	if err == nil {
		err = writeImage(os.Stdout, image)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func writeArchive(output io.Writer, entries []archiveEntry) error {
	archive := tar.NewWriter(output)
	for _, entry := range entries {
		header := &tar.Header{Name: entry.name, Mode: entry.mode, Uid: entry.ownerID, Gid: entry.ownerID, Size: int64(len(entry.data)), ModTime: time.Unix(*createdAt, 0)}
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		if _, err := archive.Write(entry.data); err != nil {
			return err
		}
	}
	return archive.Close()
}

// encodeRootCertificates returns Mozilla's roots, except the constrained ones, which PEM cannot express.
func encodeRootCertificates() (encoded []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return encoded
}

func buildLayer() (v1.Layer, error) {
	binary, binaryErr := os.ReadFile(*binaryPath)
	licenses, licensesErr := os.ReadFile(*licensesPath)
	if err := errors.Join(binaryErr, licensesErr); err != nil {
		return nil, err
	}
	var entries []archiveEntry
	for name := range strings.FieldsSeq("etc/ etc/ssl/ etc/ssl/certs/ usr/ usr/bin/ var/ var/lib/") {
		entries = append(entries, archiveEntry{name: name, mode: 0o755})
	}
	entries = append(entries,
		archiveEntry{name: "LICENSES", mode: 0o644, data: licenses},
		archiveEntry{name: "etc/passwd", mode: 0o644, data: fmt.Appendf(nil, "lumen:x:%[1]d:%[1]d::%[2]s:/sbin/nologin\n", userID, homeDirectory)},
		archiveEntry{name: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, data: encodeRootCertificates()},
		archiveEntry{name: "tmp/", mode: 0o1777},
		archiveEntry{name: "usr/bin/lumen", mode: 0o755, data: binary},
		archiveEntry{name: homeDirectory[1:] + "/", mode: 0o700, ownerID: userID},
	)
	var archive bytes.Buffer
	if err := writeArchive(&archive, entries); err != nil {
		return nil, err
	}
	openArchive := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive.Bytes())), nil }
	return tarball.LayerFromOpener(openArchive, tarball.WithMediaType(types.OCILayer))
}

func buildImage() (v1.Image, error) {
	platform, err := v1.ParsePlatform(*platformName)
	if err != nil {
		return nil, err
	}
	layer, err := buildLayer()
	if err != nil {
		return nil, err
	}
	created := v1.Time{Time: time.Unix(*createdAt, 0).UTC()}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{
		OS: platform.OS, Architecture: platform.Architecture, Variant: platform.Variant, Created: created, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:         fmt.Sprintf("%[1]d:%[1]d", userID),
			Entrypoint:   []string{"/usr/bin/lumen"},
			Cmd:          []string{"node"},
			Env:          []string{"PATH=/usr/bin", "HOME=" + homeDirectory, "LUMEN_DATA_DIR=" + homeDirectory + "/node"},
			WorkingDir:   homeDirectory,
			Volumes:      map[string]struct{}{homeDirectory: {}},
			ExposedPorts: map[string]struct{}{"4747/udp": {}, "4747/tcp": {}},
			Labels:       map[string]string{"org.opencontainers.image.version": *version, "org.opencontainers.image.licenses": "Apache-2.0"},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.Append(base, mutate.Addendum{Layer: layer, History: v1.History{Created: created}})
}

// encodeDockerManifest returns the manifest.json that Docker reads in place of the OCI index.
func encodeDockerManifest(image v1.Image, imageName string) ([]byte, error) {
	manifest, err := image.Manifest()
	if err != nil {
		return nil, err
	}
	const blobDirectory = "blobs/sha256/"
	return json.Marshal(tarball.Manifest{{
		Config: blobDirectory + manifest.Config.Digest.Hex, Layers: []string{blobDirectory + manifest.Layers[0].Digest.Hex}, RepoTags: []string{imageName},
	}})
}

func writeImage(output io.Writer, image v1.Image) error {
	// The name has a host, so that no tool looks for it in a public registry.
	const tag, imageName = "latest", "localhost/lumen:latest"
	directory, err := os.MkdirTemp("", "lumen-image-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	index, err := layout.Write(directory, empty.Index)
	if err != nil {
		return err
	}
	annotations := map[string]string{"org.opencontainers.image.ref.name": tag, "io.containerd.image.name": imageName}
	if err := index.AppendImage(image, layout.WithAnnotations(annotations)); err != nil {
		return err
	}
	dockerManifest, err := encodeDockerManifest(image, imageName)
	if err != nil {
		return err
	}
	entries := []archiveEntry{{name: "manifest.json", mode: 0o644, data: dockerManifest}}
	files := os.DirFS(directory)
	err = fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(files, name)
		entries = append(entries, archiveEntry{name: name, mode: 0o644, data: data})
		return err
	})
	if err != nil {
		return err
	}
	return writeArchive(output, entries)
}
