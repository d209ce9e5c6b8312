package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// First arguments with which this package runs the test binary.
const (
	probeSubcommand = "sandbox-probe"
	enterSubcommand = "sandbox-enter"
	// unsynchronizedSubcommand needs no namespace.
	unsynchronizedSubcommand = "sandbox-unsynchronized"
)

// RunSubcommand does not return if this package started the process as a subcommand. TestMain calls it first.
func RunSubcommand() {
	var err error
	switch {
	case len(os.Args) == 2 && os.Args[1] == probeSubcommand:
		if err = InitializeRouter(); err == nil {
			_, err = NewHost()
		}
	case len(os.Args) > 3 && os.Args[1] == enterSubcommand:
		err = executeInNamespace(os.Args[2], os.Args[3:])
	case len(os.Args) > 2 && os.Args[1] == unsynchronizedSubcommand:
		err = executeWithoutAdjtimex(os.Args[2:])
	default:
		return
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func executeInNamespace(namespacePath string, argv []string) error {
	runtime.LockOSThread()
	namespace, err := os.Open(namespacePath)
	if err != nil {
		return err
	}
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter network namespace %s: %w", namespacePath, err)
	}
	return replaceProcess(argv)
}

// GetUnsynchronizedPrefix returns the start of a command line whose program does not learn that the kernel's wall clock
// is synchronized.
func GetUnsynchronizedPrefix() []string {
	return []string{fmt.Sprintf("/proc/%d/exe", os.Getpid()), unsynchronizedSubcommand}
}

func executeWithoutAdjtimex(argv []string) error {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // Offset 0 has the number of the system call.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_ADJTIMEX, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set no_new_privs: %w", err)
	}
	//nolint:gosec // The kernel reads one SockFprog.
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return fmt.Errorf("install a seccomp filter: %w", errno)
	}
	if _, err := unix.Adjtimex(&unix.Timex{}); !errors.Is(err, unix.EPERM) {
		return errors.Join(errors.New("the seccomp filter does not refuse adjtimex"), err)
	}
	return replaceProcess(argv)
}

// replaceProcess requires a locked thread.
func replaceProcess(argv []string) error {
	// The parent-death signal belongs to a thread, and exec keeps only this one.
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return fmt.Errorf("set the parent-death signal: %w", err)
	}
	path, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	return syscall.Exec(path, argv, os.Environ())
}

// Reexecute runs this program again in new namespaces, with extra environment variables, and returns its exit code.
// An error means that the kernel does not offer the namespaces, and that the program has not run.
func Reexecute(environment ...string) (int, error) {
	// The parent-death signal is sent when the forking thread exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if output, err := newCommand(probeSubcommand).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("create namespaces: %w %s", err, bytes.TrimSpace(output))
	}
	command := newCommand(os.Args[1:]...)
	command.Env = append(command.Env, environment...)
	command.Stdin = os.Stdin
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	err := command.Run()
	if exit, hasRun := errors.AsType[*exec.ExitError](err); hasRun {
		return exit.ExitCode(), nil
	}
	return 0, err
}

func newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command("/proc/self/exe", arguments...)
	command.Args[0] = os.Args[0]
	command.Env = append(os.Environ(), insideVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: 0, HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: 0, HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	return command
}
