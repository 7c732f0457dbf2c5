//go:build linux

// Command guestclock gives the processes of a test a common monotonic clock that omits the time
// in which a hypervisor did not run their cores. Without steal, it equals the kernel's clock.
// See journal/guest-clock.md.
//
//	guestclock overlay DIRECTORY   writes a build overlay, and prints the path for "go build -overlay"
//	guestclock run COMMAND...      keeps the clock of this process's cores while COMMAND runs
//
// A Go program reads the clock if it was built with the overlay, and a Python program if python/ is in its PYTHONPATH.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

// pathVariable names the environment variable with the path of the clock's file.
const pathVariable = "GUEST_CLOCK_FILE"

func main() {
	log.SetFlags(0)
	switch arguments := os.Args[1:]; {
	case len(arguments) == 2 && arguments[0] == "overlay":
		path, err := writeOverlay(arguments[1])
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(path)
	case len(arguments) >= 2 && arguments[0] == "run":
		err := runCommand(exec.Command(arguments[1], arguments[2:]...))
		if exit := new(exec.ExitError); errors.As(err, &exit) && exit.Exited() {
			os.Exit(exit.ExitCode())
		} else if err != nil {
			log.Fatal(err)
		}
	default:
		log.Fatal("usage: guestclock overlay DIRECTORY | guestclock run COMMAND...")
	}
}

// runCommand runs command on a new clock, and then prints the time that the clock has omitted.
func runCommand(command *exec.Cmd) error {
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	file, err := os.CreateTemp("", "guest-clock-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	start := readHostTime()
	clock, err := mapTimeline(file, start)
	if err != nil {
		return err
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	command.Env = append(os.Environ(), pathVariable+"="+file.Name())
	if err := newPacer(clock, start).startMeasuring(); err != nil {
		log.Printf("guestclock: the clock omits nothing: %v", err)
		clock.extend(start, start+365*24*time.Hour, fullSpeed)
	}
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		for received := range signals {
			_ = command.Process.Signal(received) // The command can have exited.
		}
	}()
	err = command.Wait()
	end := readHostTime()
	log.Printf("guestclock: omitted %.1f s of %.1f s", (end - clock.read(end)).Seconds(), (end - start).Seconds())
	return err
}
