package config

import "path/filepath"

// LogDir is the folder of the agreed log.
func (c *Config) LogDir() string { return filepath.Join(c.DataDir, "log") }

// IndexDir is the folder of the log index.
func (c *Config) IndexDir() string { return filepath.Join(c.DataDir, "index") }

// MemoryPath is what the names of the files that outlast the data folder begin with. It is empty with no file.
func (c *Config) MemoryPath() string {
	if c.MemoryDir == "" || c.Path == "" {
		return c.Path
	}
	return filepath.Join(c.MemoryDir, filepath.Base(c.Path))
}

// TransfersDir is the folder of the record of transfers.
func (c *Config) TransfersDir() string { return filepath.Join(c.DataDir, "transfers") }
