// Image packs the belay program into a container image, with no container engine and no base image.
//
// The result is an OCI image in the tar form that `docker load` and `podman load` read.
// The same inputs give the same digest.
package main

import (
	"archive/tar"
	"bytes"
	"flag"
	"io"
	"log"
	"os"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

const (
	tag = "belay:latest"
	// nonRoot is the user that distroless images made customary.
	nonRoot = 65532
	home    = "/var/lib/belay"
	// authorities are for nodes that are reached over https or wss.
	authorities = "/etc/ssl/certs/ca-certificates.crt"
)

type recipe struct{ binary, authorities, arch, version string }

func main() {
	var r recipe
	flag.StringVar(&r.binary, "binary", "", "a static build of belay")
	flag.StringVar(&r.authorities, "authorities", authorities, "the certificate authorities to trust")
	flag.StringVar(&r.arch, "arch", "amd64", "the binary's GOARCH")
	flag.StringVar(&r.version, "version", "unknown", "for the image's label")
	out := flag.String("out", "belay-image.tar", "the file to write")
	flag.Parse()
	if err := r.write(*out); err != nil {
		log.Fatal(err)
	}
}

func (r recipe) write(path string) error {
	files, err := r.files()
	if err != nil {
		return err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil }
	layer, err := tarball.LayerFromOpener(open, tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return err
	}
	base, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON), r.config())
	if err != nil {
		return err
	}
	image, err := mutate.AppendLayers(base, layer)
	if err != nil {
		return err
	}
	return tarball.WriteToFile(path, name.MustParseReference(tag), image)
}

func (r recipe) config() *v1.ConfigFile {
	return &v1.ConfigFile{OS: "linux", Architecture: r.arch, RootFS: v1.RootFS{Type: "layers"}, Config: v1.Config{
		User:       "65532:65532",
		Entrypoint: []string{"/usr/local/bin/belay"},
		Cmd:        []string{"serve"},
		Env:        []string{"PATH=/usr/local/bin", "BELAY_CONFIG=" + home + "/belay.yaml"},
		WorkingDir: home,
		Labels:     map[string]string{"org.opencontainers.image.title": "belay", "org.opencontainers.image.version": r.version},
	}}
}

// files returns the image's one layer, as a tar file.
func (r recipe) files() ([]byte, error) {
	var layer bytes.Buffer
	w := tar.NewWriter(&layer)
	for _, dir := range []string{"/etc", "/etc/ssl", "/etc/ssl/certs", "/usr", "/usr/local", "/usr/local/bin", "/var", "/var/lib", home} {
		header := &tar.Header{Typeflag: tar.TypeDir, Name: dir[1:] + "/", Mode: 0o755}
		if dir == home {
			header.Uid, header.Gid, header.Mode = nonRoot, nonRoot, 0o700
		}
		if err := w.WriteHeader(header); err != nil {
			return nil, err
		}
	}
	if err := copyIn(w, r.authorities, authorities, 0o644); err != nil {
		return nil, err
	}
	if err := copyIn(w, r.binary, "/usr/local/bin/belay", 0o755); err != nil {
		return nil, err
	}
	err := w.Close()
	return layer.Bytes(), err
}

func copyIn(w *tar.Writer, from, to string, mode int64) error {
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if err := w.WriteHeader(&tar.Header{Name: to[1:], Mode: mode, Size: int64(len(content))}); err != nil {
		return err
	}
	_, err = w.Write(content)
	return err
}
