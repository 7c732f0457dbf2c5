package mutation

var cellSimulator = detector{"testtools/sim/cellsim", "TestKeysAreUniqueAndFound"}

// The rule numbers are those of internal/README.md.
var cellMutations = []mutation{
	{"rule C1: create without the home's pointer", cellSimulator, []edit{
		{"gateway/cellrouter/home.go", "case *record.Pointer != pointer:", "case false:"},
	}},
	{"rule C2: pointer deleted under a valid grant", cellSimulator, []edit{
		{"gateway/cellrouter/pointer.go", "Action: wire.DirectoryRevoke", "Action: wire.DirectoryRead"},
	}},
	{"rule C3: former home has an earlier table", cellSimulator, []edit{
		{"gateway/cellrouter/home.go", "version < r.table.Version", "version+1 < r.table.Version"},
	}},
	{"rule C4: absence by an outdated table", cellSimulator, []edit{
		{"gateway/cellrouter/home.go", "version > r.table.Version", "version > 1<<60"},
	}},
	{"rule C5: key moves without a pointer", cellSimulator, []edit{
		{"gateway/cellrouter/pointer.go", "err = p.ensurePointer(ctx, home, key, record.Pointer.Cell)", ""},
	}},
}
