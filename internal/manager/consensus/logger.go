package consensus

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. Raft's informational lines repeat at every pre-vote, so they are debug output.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) writeLine(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft", "detail", fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(...any)                     {}
func (l raftLogger) Debugf(string, ...any)            {}
func (l raftLogger) Info(v ...any)                    { l.writeLine(slog.LevelDebug, "%v", v) }
func (l raftLogger) Infof(format string, v ...any)    { l.writeLine(slog.LevelDebug, format, v...) }
func (l raftLogger) Warning(v ...any)                 { l.writeLine(slog.LevelWarn, "%v", v) }
func (l raftLogger) Warningf(format string, v ...any) { l.writeLine(slog.LevelWarn, format, v...) }
func (l raftLogger) Error(v ...any)                   { l.writeLine(slog.LevelError, "%v", v) }
func (l raftLogger) Errorf(format string, v ...any)   { l.writeLine(slog.LevelError, format, v...) }
func (l raftLogger) Fatal(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l raftLogger) Fatalf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
func (l raftLogger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l raftLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
