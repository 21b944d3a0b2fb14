package main

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/compose-spec/compose-go/v2/cli"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheImageIsValidAndItsUserOwnsOnlyItsHome(t *testing.T) {
	input, path := filepath.Join(t.TempDir(), "input"), filepath.Join(t.TempDir(), "image.tar")
	must(t, os.WriteFile(input, []byte("stands in for both files"), 0o600))
	must(t, recipe{input, input, "amd64", "v1"}.write(path))
	image, err := tarball.ImageFromPath(path, nil)
	must(t, err)
	must(t, validate.Image(image))
	file, err := image.ConfigFile()
	must(t, err)

	runnable := false
	for files := tar.NewReader(mutate.Extract(image)); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		must(t, err)
		name := filepath.Clean("/" + header.Name)
		runnable = runnable || name == file.Config.Entrypoint[0] && header.Mode&0o005 == 0o005
		if owned := header.Uid == nonRoot; owned != (name == home) {
			t.Errorf("%s belongs to user %d", name, header.Uid)
		}
	}
	if !runnable || file.Config.User != "65532:65532" {
		t.Errorf("user %q, and can it run %v? %v", file.Config.User, file.Config.Entrypoint, runnable)
	}
}

// The file is read by the library with which Docker Compose reads it. No container is run.
func TestTheComposeFileGivesEachValidatorItsOwnFolder(t *testing.T) {
	options, err := cli.NewProjectOptions([]string{"../../deploy/compose.yaml"}, cli.WithWorkingDirectory("/here"))
	must(t, err)
	project, err := options.LoadProject(t.Context())
	must(t, err)
	if len(project.Services) != 3 {
		t.Errorf("the services are %v", project.ServiceNames())
	}
	for name, s := range project.Services {
		if s.Image != tag || len(s.Volumes) != 1 || s.Volumes[0].Source != "/here/cluster/"+name || s.Volumes[0].Target != home {
			t.Errorf("%s runs %s with %v", name, s.Image, s.Volumes)
		}
	}
}
