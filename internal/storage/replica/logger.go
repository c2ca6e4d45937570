package replica

import (
	"fmt"
	"log/slog"
)

// libraryLogger adapts slog to the logger interfaces of Raft and Pebble. Their
// informational messages are logged at the debug level.
type libraryLogger struct {
	logger *slog.Logger
	// abort does not return.
	abort func(message string)
}

func (l libraryLogger) Debug(...any)          {}
func (l libraryLogger) Debugf(string, ...any) {}
func (l libraryLogger) Info(values ...any)    { l.logger.Debug(fmt.Sprint(values...)) }
func (l libraryLogger) Warning(values ...any) { l.logger.Warn(fmt.Sprint(values...)) }
func (l libraryLogger) Error(values ...any)   { l.logger.Error(fmt.Sprint(values...)) }
func (l libraryLogger) Fatal(values ...any)   { l.abort(fmt.Sprint(values...)) }
func (l libraryLogger) Panic(values ...any)   { l.Fatal(values...) }

func (l libraryLogger) Infof(format string, values ...any)  { l.Info(fmt.Sprintf(format, values...)) }
func (l libraryLogger) Errorf(format string, values ...any) { l.Error(fmt.Sprintf(format, values...)) }
func (l libraryLogger) Fatalf(format string, values ...any) { l.Fatal(fmt.Sprintf(format, values...)) }
func (l libraryLogger) Panicf(format string, values ...any) { l.Fatalf(format, values...) }
func (l libraryLogger) Warningf(format string, values ...any) {
	l.Warning(fmt.Sprintf(format, values...))
}
