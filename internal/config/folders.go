package config

import "path/filepath"

// LogDir is the folder of the agreed log.
func (c *Config) LogDir() string { return filepath.Join(c.DataDir, "log") }

// IndexDir is the folder of the log index.
func (c *Config) IndexDir() string { return filepath.Join(c.DataDir, "index") }
