package restart

import (
	"log/slog"
	"os"
)

// Config holds the operator's settings.
type Config struct {
	// RuntimeDirectory is on a tmpfs that outlives the process. If it is empty, every restart is unproven at best.
	RuntimeDirectory string
	// AssumesRollback is as in Options.
	AssumesRollback bool

	// lock belongs to the latest Mark. Its finalizer must not run.
	lock *os.File
}

// OpenMark returns the Mark of the store at storePath, once in a process. A server must start without one too, so after an
// error it logs a warning and returns a Mark that ends with the process.
func (c *Config) OpenMark(storePath string, logger *slog.Logger) *Mark {
	if c.RuntimeDirectory == "" {
		return &Mark{}
	}
	mark, lock, err := mapMark(c.RuntimeDirectory, storePath)
	if err != nil {
		logger.Warn("the runtime directory is unusable, so a crash of this process counts as a reboot; set --runtime-dir to a tmpfs",
			"error", err)
		return &Mark{}
	}
	c.lock = lock
	return mark
}
