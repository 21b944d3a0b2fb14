package raftlog

import (
	"context"
	"log/slog"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// etcdLogger passes on etcd's warnings, at debug level: it warns of things that are
// routine here, such as each message to a member that has left. Only what it says
// before it ends the process, as on a full disk, is an error.
func etcdLogger(to *slog.Logger) *zap.Logger {
	return zap.New(zapcore.NewSamplerWithOptions(slogCore{to.With("part", "etcd")}, time.Second, 5, 0))
}

type slogCore struct{ to *slog.Logger }

func slogLevel(level zapcore.Level) slog.Level {
	if level > zapcore.ErrorLevel {
		return slog.LevelError
	}
	return slog.LevelDebug
}

func (c slogCore) Enabled(level zapcore.Level) bool {
	return level >= zapcore.WarnLevel && c.to.Enabled(context.Background(), slogLevel(level))
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	for key, value := range encoder.Fields {
		c.to = c.to.With(key, value)
	}
	return c
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	c.With(fields).(slogCore).to.Log(context.Background(), slogLevel(entry.Level), entry.Message)
	return nil
}

func (slogCore) Sync() error { return nil }
