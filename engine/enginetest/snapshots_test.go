package enginetest_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
	"github.com/caldera-inference/tandem/engine/enginetest"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const windowGroup, recurrentGroup = 1, 2

var hybridConfig = fake.Config{BlockSize: 64, Layout: fake.LayoutHybrid, RecurrentSize: 208}

// faultyObjects passes each call through the functions that are set.
type faultyObjects struct {
	engine.Objects
	changeImport func(object cachelayout.Object, segments [][]byte) [][]byte
	// changeExport returns the object to store, whose index is negative to store none.
	changeExport func(object cachelayout.Object) cachelayout.Object
}

func (o faultyObjects) GetObject(object cachelayout.Object) [][]byte {
	if o.changeImport == nil {
		return o.Objects.GetObject(object)
	}
	return o.changeImport(object, o.Objects.GetObject(object))
}

func (o faultyObjects) AddObject(object cachelayout.Object) ([][]byte, error) {
	if o.changeExport != nil {
		object = o.changeExport(object)
	}
	return o.Objects.AddObject(object)
}

func wrapObjects(faulty faultyObjects) func(*engine.Command) {
	return changeStart(func(sequence *engine.Sequence) {
		faulty.Objects = sequence.Objects
		sequence.Objects = faulty
	})
}

func changeStart(change func(*engine.Sequence)) func(*engine.Command) {
	return func(command *engine.Command) {
		if command.Kind == engine.CommandStart {
			change(command.Sequence)
		}
	}
}

// zeroSegment imports zeros for one segment of every period-th object of group.
func zeroSegment(group, period, segmentIndex int) func(*engine.Command) {
	return wrapObjects(faultyObjects{changeImport: func(object cachelayout.Object, segments [][]byte) [][]byte {
		if object.Group == group && object.Index%period == 0 {
			segments = slices.Clone(segments)
			segments[segmentIndex] = make([]byte, len(segments[segmentIndex]))
		}
		return segments
	}})
}

func skipExports(group, period int) func(*engine.Command) {
	return wrapObjects(faultyObjects{changeExport: func(object cachelayout.Object) cachelayout.Object {
		if object.Group == group && object.Index%period == 0 {
			object.Index = -1
		}
		return object
	}})
}

func newHybridEngine(t *testing.T, isExact bool) *inexactEngine {
	t.Helper()
	instance := newInexactEngine(t, func(computation) bool { return false })
	hybrid, err := fake.New(hybridConfig)
	if err != nil {
		t.Fatal(err)
	}
	instance.Engine, instance.claimsExactness = hybrid, isExact
	return instance
}

func TestHybridEnginePasses(t *testing.T) {
	for _, isExact := range []bool{true, false} {
		enginetest.Run(t, func(t *testing.T) engine.Engine { return newHybridEngine(t, isExact) })
	}
}

// The fake engine fills a state of this size while it continues.
func TestBackgroundExportsPass(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	instance := newHybridEngine(t, true)
	instance.Engine, _ = fake.New(fake.Config{BlockSize: 16 << 10, Layout: fake.LayoutHybrid, RecurrentSize: 5 << 20})
	enginetest.Run(t, func(*testing.T) engine.Engine { return instance })
}

func TestWrongSnapshotsFail(t *testing.T) { synctest.Test(t, checkWrongSnapshots) }

func checkWrongSnapshots(t *testing.T) {
	const wrongToken, wrongContinuation = "output ", "continued with another token"
	for name, test := range map[string]struct {
		changeCommand                  func(*engine.Command)
		expectedExact, expectedInexact string
	}{
		"no window imported":           {zeroSegment(windowGroup, 1, 0), wrongToken, wrongContinuation},
		"one window object zeroed":     {zeroSegment(windowGroup, fake.WindowObjects, 0), wrongToken, wrongContinuation},
		"the state's end not imported": {zeroSegment(recurrentGroup, 1, 3), wrongToken, wrongContinuation},
		"no state exported":            {skipExports(recurrentGroup, 1), "owes a complete snapshot", "owes a complete snapshot"},
		"a gap in the window":          {skipExports(windowGroup, fake.WindowObjects), "owes a complete snapshot", "owes a complete snapshot"},
		"a new spacing ignored":        {func(command *engine.Command) { command.Spacing = 0 }, "owes a complete snapshot", "owes a complete snapshot"},
		"the snapshot ignored":         {changeStart(func(sequence *engine.Sequence) { sequence.RestorePosition = 0 }), "zeroed snapshot", "zeroed snapshot"},
	} {
		for isExact, expected := range map[bool]string{true: test.expectedExact, false: test.expectedInexact} {
			instance := newHybridEngine(t, isExact)
			instance.changeCommand = test.changeCommand
			if err := enginetest.Check(t.Context(), instance, instance); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%s, with IsExact %t: Check returned %v, expected an error with %q", name, isExact, err, expected)
			}
		}
	}
}
