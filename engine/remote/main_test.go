package remote

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
)

// childFlag makes the test binary play the role that follows it.
const childFlag = "-child"

func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != childFlag {
		os.Exit(m.Run())
	}
	roles := map[string]func(argument string) error{
		"fake": serveFake, "importing": serveImporting, "windowed": serveWindowed, "scripted": serveScript, "node": runNode, "blocking": serveBlocking,
		"groups": serveGroups, "device": serveDevice,
	}
	if err := roles[os.Args[2]](os.Args[3]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func makeConfig(role, argument string) Config {
	return Config{Command: []string{os.Args[0], childFlag, role, argument}}
}

// newFake expands environment variables in blockSize.
func newFake(blockSize string) (*fake.Engine, error) {
	size, err := strconv.Atoi(os.ExpandEnv(blockSize))
	if err != nil {
		return nil, err
	}
	return fake.New(fake.Config{BlockSize: size})
}

func serveFake(blockSize string) error {
	instance, err := newFake(blockSize)
	if err != nil {
		return err
	}
	return Serve(context.Background(), instance)
}

// importingEngine copies all blocks into its cache at a start, as a real engine does, and
// uses only those copies. It reuses the cache for each sequence of the model "fake-random".
type importingEngine struct {
	engine.Engine
	commands chan engine.Command
}

type importedBlocks struct {
	engine.Blocks
	cache     []byte
	blockSize int
}

func (b importedBlocks) At(index int) []byte {
	if offset := index * b.blockSize; offset < len(b.cache) {
		return b.cache[offset : offset+b.blockSize]
	}
	return b.Blocks.At(index)
}

func (e importingEngine) Send(commands []engine.Command) {
	for _, command := range commands {
		e.commands <- command
	}
}

func (e importingEngine) importBlocks() {
	var cache []byte
	for command := range e.commands {
		if sequence := command.Sequence; sequence != nil {
			cache = cache[:0]
			if sequence.Model != fake.RandomModel {
				cache = nil
			}
			for index := range sequence.Blocks.Len() {
				cache = append(cache, sequence.Blocks.At(index)...)
			}
			sequence.Blocks = importedBlocks{sequence.Blocks, cache, e.Info().BlockSize}
		}
		e.Engine.Send([]engine.Command{command})
	}
}

func serveImporting(blockSize string) error {
	instance, err := newFake(blockSize)
	if err != nil {
		return err
	}
	importing := importingEngine{instance, make(chan engine.Command, 1000)}
	go importing.importBlocks()
	return Serve(context.Background(), importing)
}

// violations are the replies of scripted engines to the start of sequence 1, by the text
// that the node's error must contain.
var violations = map[string]*message{
	"not open":       {Type: typeToken, ID: 2},
	"at offset -1":   {Type: typeWrite, ID: 1, BlockCount: 1, Offset: -1},
	"staging memory": {Type: typeWrite, ID: 1, BlockCount: 1 << 60},
	"from index 5":   {Type: typeRead, ID: 1, BlockIndex: 5, BlockCount: 1},
	"unknown finish": {Type: typeToken, ID: 1, Finish: 9},
	"unknown kind":   {Type: typeToken, ID: 1, Deltas: []encodedDelta{{}}},
}

// serveScript commits the named violation. Without one, it speaks another version.
func serveScript(name string) error {
	c, err := newConnection(os.NewFile(socketDescriptor, "socket"))
	if err != nil {
		return err
	}
	info := &encodedInfo{Models: []string{fake.Model}, Fingerprint: "script", BlockSize: 16, TokensPerBlock: 16}
	hello := &message{Type: typeHello, Version: blocksVersion, HeartbeatTimeoutMS: 60000, Info: info}
	if violations[name] == nil {
		hello.Version = groupsVersion + 1
	}
	c.sendMessages(hello, &message{Type: "a later addition"})
	go func() {
		if _, err := c.receiveMessage(); err == nil {
			c.sendMessages(violations[name])
		}
		// Otherwise Go's deadlock detector could end the process before the node has reported the violation.
		time.Sleep(time.Minute)
	}()
	return c.runWriter(context.Background())
}

// runNode starts an engine process and prints its ID.
func runNode(string) error {
	instance, err := Start(context.Background(), makeConfig("scripted", "not open"))
	if err != nil {
		return err
	}
	fmt.Println(instance.GetPID())
	time.Sleep(time.Minute)
	return nil
}
