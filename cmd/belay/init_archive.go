package main

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/internal/config"
)

// archiveFlags say where a new cluster's archive is. To have none is a choice that the operator must state, as a
// restore then loses all that came after its backup.
type archiveFlags struct {
	archive   config.Archive
	noArchive bool
}

func (f *archiveFlags) addArchiveFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.archive.URL, "archive", "", "the bucket for old logs and the agreed log's copy, as s3://`BUCKET/PREFIX`")
	flags.StringVar(&f.archive.Endpoint, "archive-endpoint", "", "the store's `URL` (default Amazon's)")
	flags.StringVar(&f.archive.Region, "archive-region", "", "the bucket's `REGION` (default: ask the store)")
	flags.StringVar(&f.archive.CredentialsFile, "archive-credentials", "",
		"a `FILE` like ~/.aws/credentials, which is here and on each validator's machine (default: AWS's usual sources)")
	flags.BoolVar(&f.noArchive, "no-archive", false, "have no archive, so that a restore loses all that came after its backup")
}

// chosenArchive returns nil for --no-archive.
func (f *archiveFlags) chosenArchive() (*config.Archive, error) {
	archive := f.archive
	switch {
	case f.noArchive && archive != config.Archive{}:
		return nil, misuse("give --no-archive, or the archive's flags, but not both")
	case f.noArchive:
		return nil, nil
	case archive.URL == "":
		return nil, misuse("give --archive s3://BUCKET/PREFIX, or --no-archive. " +
			"With no archive, a restore loses every notice, halt and revocation that came after its backup")
	}
	if err := archive.Check(); err != nil {
		return nil, usageError{err}
	}
	if archive.CredentialsFile == "" {
		return &archive, nil
	}
	_, err := os.ReadFile(archive.CredentialsFile)
	if err != nil {
		return nil, misuse("--archive-credentials: %v. The file must be at that path here, and on each validator's machine", err)
	}
	// In a configuration, a relative path would start from the validator's folder.
	archive.CredentialsFile, err = filepath.Abs(archive.CredentialsFile)
	return &archive, err
}
