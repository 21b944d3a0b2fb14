// Command build compiles the simulation, with the product's own source in it. Run it from the module's root:
//
//	go run ./test/simulation/build -o bin/simulate
//
// The source on disk is not touched. The compiler is given an overlay, in which
//
//   - goroutines, channels, timers, contexts, random numbers and the order of a map are those of package sched, and
//   - the few functions that touch a socket or a file give way to those of the same name in _standins.
//     A stand-in for F can still call the product's own, as originalF. So may a variable take the place of a constant.
//     One that is named os_Open takes the place of os.Open, in its own package.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// unscheduled are the folders under internal that keep their own goroutines and clocks, for a simulation runs
// none of that code: the front door, the object store, the threads for bulk work, and what only computes or reads a file.
var unscheduled = []string{"rpc", "admit", "bucket", "config", "base/bulk", "base/hashing", "base/crashpoint"}

func scheduled(folder string) bool {
	return !slices.Contains(unscheduled, folder) && !strings.HasPrefix(folder, "rpc/")
}

// validatorFolders lists the folders under internal that a validator is made of.
func validatorFolders() (folders []string, err error) {
	list := exec.Command("go", "list", "-deps", module+"internal/validator")
	list.Stderr = os.Stderr
	output, err := list.Output()
	for _, pkg := range strings.Fields(string(output)) {
		if folder, ours := strings.CutPrefix(pkg, module+"internal/"); ours {
			folders = append(folders, folder)
		}
	}
	return folders, err
}

func main() {
	output := flag.String("o", "bin/simulate", "the program to write")
	defects := flag.String("defects", "", "a `folder` laid out like internal, whose files replace the product's")
	flag.Parse()
	if err := build(*output, *defects); err != nil {
		log.Fatal(err)
	}
}

func build(output, defects string) error {
	files, err := readTree(defects)
	if err != nil {
		return err
	}
	folders, err := validatorFolders()
	if err != nil {
		return err
	}
	c, err := newChecker()
	if err != nil {
		return err
	}
	for _, folder := range folders {
		if err := c.rewritePackage(folder, files); err != nil {
			return err
		}
	}
	scratch, err := os.MkdirTemp("", "overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	overlay, err := writeOverlay(scratch, files)
	if err != nil {
		return err
	}
	commit, _ := exec.Command("git", "describe", "--always", "--dirty").Output() // Outside a checkout there is none.
	compile := exec.Command("go", "build", "-overlay", overlay, "-ldflags", "-X main.commit="+strings.TrimSpace(string(commit)), "-o", output, "./test/simulation")
	compile.Stdout, compile.Stderr = os.Stdout, os.Stderr
	return compile.Run()
}

// readTree returns a folder's files, by the path that each would have under internal.
func readTree(root string) (map[string][]byte, error) {
	files := map[string][]byte{}
	if root == "" {
		return files, nil
	}
	return files, filepath.WalkDir(root, func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[filepath.Join("internal", strings.TrimPrefix(path, filepath.Clean(root)))], err = os.ReadFile(path)
		}
		return err
	})
}

// rewritePackage adds a package's rewritten source to files. What is there already is taken for the source.
func (c checker) rewritePackage(folder string, files map[string][]byte) error {
	paths, err := filepath.Glob(filepath.Join("internal", folder, "*.go"))
	if err != nil {
		return err
	}
	loops, err := c.loopsOverMaps(c.sourcesOf(folder, files))
	if err != nil {
		return err
	}
	replaced := map[string]bool{}
	if standIn, err := os.ReadFile(filepath.Join("test/simulation/build/_standins", filepath.Base(folder)+".go")); err == nil {
		files[filepath.Join("internal", folder, "standin.go")] = standIn
		if replaced, err = declaredIn(standIn); err != nil {
			return err
		}
	}
	for _, path := range paths {
		source, given := files[path]
		if strings.HasSuffix(path, "_test.go") {
			continue
		} else if !given {
			if source, err = os.ReadFile(path); err != nil {
				return err
			}
		}
		if files[path], err = rewrite(source, replaced, loops[path], scheduled(folder)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func writeOverlay(scratch string, files map[string][]byte) (path string, err error) {
	replace := map[string]string{}
	for path, source := range files {
		replace[path] = filepath.Join(scratch, strings.ReplaceAll(path, "/", "-"))
		if err := os.WriteFile(replace[path], source, 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(scratch, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
