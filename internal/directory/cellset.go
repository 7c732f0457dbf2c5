package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// tableRepairInterval is how often Watch compares each cell's table with the latest one.
const tableRepairInterval = 500 * time.Millisecond

// noCell is the firstCell of a CellSet that uses the table's endpoints for every cell.
const noCell = wire.MaxCellID + 1

// Cell is one cell and the connection to its directory.
type Cell struct {
	cell.Entry
	Client *Client
}

// CellSet holds the latest known cell.Table and a Client for each of its cells. It is safe
// for concurrent use.
type CellSet struct {
	// first is the configured directory, from which the table is learned, and seeds are the
	// etcd members of other cells that can replace it for that.
	first *Client
	seeds []*Client
	// changed signals a new table.
	changed chan struct{}

	mutex sync.Mutex
	table *cell.Table
	// firstCell is the cell of first, whose endpoints take precedence over the table's.
	firstCell wire.CellID
	// clients is keyed by cell and endpoints, and keeps those of removed cells until Close.
	clients map[string]*Client
	cells   []Cell
}

// OpenCellSet returns a set that has only the cell of config, until it learns of a table.
// The caller must call Close.
func OpenCellSet(config Config, seedEndpoints ...string) (*CellSet, error) {
	first, err := Open(config)
	if err != nil {
		return nil, err
	}
	s := &CellSet{first: first, changed: make(chan struct{}, 1), clients: map[string]*Client{}}
	s.setFirstIdentity(first.config.Identity)
	for _, endpoint := range seedEndpoints {
		seed, err := Open(Config{Endpoints: []string{endpoint}, TLS: first.config.TLS})
		if err != nil {
			s.Close()
			return nil, err
		}
		s.seeds = append(s.seeds, seed)
	}
	return s, nil
}

func (s *CellSet) setFirstIdentity(identity Identity) {
	entry := cell.Entry{ID: identity.Cell, State: cell.Active, Endpoints: s.first.config.Endpoints}
	if identity.Cell != 0 {
		entry.State = cell.Joining // Only cell 0 is a cluster by itself.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.firstCell = identity.Cell
	s.table = &cell.Table{ClusterName: identity.ClusterName, Entries: []cell.Entry{entry}}
	s.cells = []Cell{{entry, s.first}}
}

// Close closes all clients.
func (s *CellSet) Close() {
	s.first.Close()
	for _, client := range slices.AppendSeq(s.seeds, maps.Values(s.clients)) {
		client.Close()
	}
}

// GetTable returns the latest known table, and its cells in the same order.
func (s *CellSet) GetTable() (*cell.Table, []Cell) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table, s.cells
}

// List returns the cells, ordered by ID. The caller must not modify them.
func (s *CellSet) List() []Cell {
	_, cells := s.GetTable()
	return cells
}

// QueryCells calls query for all cells at once. It returns their results, in the order of List,
// and the errors of those that have failed.
func QueryCells[Result any](set *CellSet, query func(Cell) (Result, error)) ([]Result, error) {
	cells := set.List()
	results, failures := make([]Result, len(cells)), make([]error, len(cells))
	var group sync.WaitGroup
	for index, current := range cells {
		group.Go(func() {
			var err error
			if results[index], err = query(current); err != nil {
				failures[index] = fmt.Errorf("%s: %w", current.ID, err)
			}
		})
	}
	group.Wait()
	return results, errors.Join(failures...)
}

// GetFirstClient returns the client for the Config of OpenCellSet.
func (s *CellSet) GetFirstClient() *Client { return s.first }

// GetClient returns the client of the cell id, or nil.
func (s *CellSet) GetClient(id wire.CellID) *Client {
	for _, current := range s.List() {
		if current.ID == id {
			return current.Client
		}
	}
	return nil
}

// CallDirectory is Client.Call for the cell id, and waits for the result.
func (s *CellSet) CallDirectory(ctx context.Context, id wire.CellID, request wire.DirectoryRequest) wire.DirectoryResult {
	client := s.GetClient(id)
	if client == nil {
		return wire.DirectoryResult{Err: fmt.Errorf("%s: %w", id, cell.ErrUnlisted)}
	}
	results := make(chan wire.DirectoryResult, 1)
	client.Call(request, func(result wire.DirectoryResult) { results <- result })
	select {
	case result := <-results:
		return result
	case <-ctx.Done():
		return wire.DirectoryResult{Err: ctx.Err()}
	}
}

// CompleteEndpoints returns endpoints, followed by the other members of their etcd that answer.
// It fails if two of endpoints answer for different etcd clusters.
func (s *CellSet) CompleteEndpoints(ctx context.Context, endpoints []string) ([]string, error) {
	client, err := Open(Config{Endpoints: endpoints, TLS: s.first.config.TLS})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	configured := client.probeConfiguredCoordinators(ctx)
	if err := checkSameCluster(configured); err != nil {
		return nil, err
	}
	for _, status := range client.probeRemainingCoordinators(ctx, configured) {
		if status.Err == nil && status.Address != "" && !slices.Contains(endpoints, status.Address) {
			endpoints = append(slices.Clip(endpoints), status.Address)
		}
	}
	return endpoints, nil
}

// ClaimCell prepares the etcd of entry for the table next. It fails if that etcd serves another
// cell or cluster.
func (s *CellSet) ClaimCell(ctx context.Context, entry cell.Entry, next *cell.Table) error {
	client, err := Open(Config{Endpoints: entry.Endpoints, TLS: s.first.config.TLS})
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.ClaimIdentity(ctx, Identity{entry.ID, next.ClusterName}); err != nil || s.GetClient(entry.ID) != nil {
		return err
	}
	// The IDs of sessions that were removed with their cell may be in use again.
	var sessionCount int
	err = client.ScanRecords(ctx, func(_ string, record wire.Record) {
		if record.Pointer == nil {
			sessionCount++
		}
	})
	if sessionCount > 0 {
		return fmt.Errorf("a new cell must be empty, but its etcd has %d live or failed sessions; start its coordinators from empty directories", sessionCount)
	}
	return err
}

// AdoptTable replaces the known table, unless that is at least as new as table.
func (s *CellSet) AdoptTable(table *cell.Table) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if table.Version <= s.table.Version {
		return nil
	}
	if expected := cmp.Or(s.table.ClusterName, table.ClusterName); table.ClusterName != expected {
		return fmt.Errorf("%w: its list of cells is that of the cluster %q, not %q", ErrWrongDirectory, table.ClusterName, expected)
	}
	previous, _ := s.table.FindEntry(s.firstCell)
	if entry, exists := table.FindEntry(s.firstCell); exists && s.table.Version > 0 && !slices.Equal(entry.Endpoints, previous.Endpoints) && s.hasUnconfiguredEndpoint(entry) {
		s.firstCell = noCell // The cell has a new coordinator.
	}
	var cells []Cell
	for _, entry := range table.Entries {
		client, err := s.openClient(entry, table.ClusterName)
		if err != nil {
			return err
		}
		cells = append(cells, Cell{entry, client})
	}
	adopted := *table
	adopted.IsUnconfirmed = s.table.IsUnconfirmed && len(table.Entries) == 1
	s.setTable(&adopted, cells)
	return nil
}

// setTable requires s.mutex.
func (s *CellSet) setTable(table *cell.Table, cells []Cell) {
	s.table, s.cells = table, cells
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *CellSet) hasUnconfiguredEndpoint(entry cell.Entry) bool {
	return slices.ContainsFunc(entry.Endpoints, func(endpoint string) bool { return !slices.Contains(s.first.config.Endpoints, endpoint) })
}

// openClient requires s.mutex.
func (s *CellSet) openClient(entry cell.Entry, clusterName string) (*Client, error) {
	if entry.ID == s.firstCell {
		return s.first, nil
	}
	key := fmt.Sprint(entry.ID, entry.Endpoints)
	if s.clients[key] == nil {
		config := Config{
			Endpoints: entry.Endpoints, Identity: Identity{entry.ID, clusterName},
			TLS: s.first.config.TLS, FailedRecordTTL: s.first.config.FailedRecordTTL, Logger: s.first.logger.With("cell", entry.ID.String()),
		}
		client, err := Open(config)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", entry.ID, err)
		}
		s.clients[key] = client
	}
	return s.clients[key], nil
}

// Load prepares the set for a command, which is given any cell's directory and not its
// identity. It fails only if neither that directory nor a seed answers.
func (s *CellSet) Load(ctx context.Context) error {
	identity, err := s.first.ReadIdentity(ctx)
	if err == nil {
		s.setFirstIdentity(identity)
		if err := s.LoadTable(ctx, s.first); err != nil || s.hasStoredTable() {
			return err
		}
	} else {
		s.firstCell = noCell
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	for _, seed := range s.seeds {
		group.Go(func() {
			if s.LoadTable(ctx, seed) == nil && s.hasStoredTable() {
				cancel()
			}
		})
	}
	group.Wait()
	if s.hasStoredTable() {
		return nil
	}
	return err
}

// LoadLatestTable adopts the latest table of the seeds and of all cells but excluded, because a
// restored directory has an outdated one. It ignores the directories that fail.
func (s *CellSet) LoadLatestTable(ctx context.Context, excluded []wire.CellID) {
	for sources := slices.Clone(s.seeds); ; sources = nil {
		previous, cells := s.GetTable()
		for _, current := range cells {
			if !slices.Contains(excluded, current.ID) {
				sources = append(sources, current.Client)
			}
		}
		var group sync.WaitGroup
		for _, source := range sources {
			group.Go(func() { _ = s.LoadTable(ctx, source) })
		}
		group.Wait()
		if table, _ := s.GetTable(); table == previous {
			return
		}
	}
}

func (s *CellSet) hasStoredTable() bool {
	table, _ := s.GetTable()
	return table.Version > 0
}

// LoadTable adopts the table of source, without a quorum.
func (s *CellSet) LoadTable(ctx context.Context, source *Client) error {
	table, err := source.readTable(ctx)
	if err != nil {
		return err
	}
	if slices.Contains(s.seeds, source) {
		if err := s.verifySeedTable(ctx, source, table); err != nil {
			return err
		}
	}
	return s.AdoptTable(table)
}

// Watch calls onChange, on the calling goroutine, with the results of GetTable: at once, and
// whenever any cell has stored a later table, until ctx ends. It stores the latest table in each
// cell that has lost it.
func (s *CellSet) Watch(ctx context.Context, onChange func(*cell.Table, []Cell)) {
	var group sync.WaitGroup
	defer group.Wait()
	s.setUnconfirmed(len(s.seeds) > 0)
	group.Go(func() { s.pollSource(ctx, s.first) })
	group.Go(func() { s.confirmStoredTable(ctx) })
	group.Go(func() {
		var polls sync.WaitGroup
		for _, seed := range s.seeds {
			polls.Go(func() { s.pollSource(ctx, seed) })
		}
		if polls.Wait(); ctx.Err() == nil {
			s.setUnconfirmed(false)
		}
	})
	watches := map[*Client]context.CancelFunc{}
	for ctx.Err() == nil {
		table, cells := s.GetTable()
		onChange(table, cells)
		previous := watches
		watches = map[*Client]context.CancelFunc{}
		for _, current := range cells {
			watches[current.Client] = previous[current.Client]
			delete(previous, current.Client)
			if watches[current.Client] == nil {
				ctx, cancel := context.WithCancel(ctx)
				watches[current.Client] = cancel
				group.Go(func() { s.watchTable(ctx, current) })
			}
		}
		for _, cancel := range previous {
			cancel()
		}
		select {
		case <-ctx.Done():
		case <-s.changed:
		}
	}
}

// setUnconfirmed does nothing to a table of several cells, which rule C7 protects.
func (s *CellSet) setUnconfirmed(isUnconfirmed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.table.Entries) == 1 && s.table.IsUnconfirmed != isUnconfirmed {
		table := *s.table
		table.IsUnconfirmed = isUnconfirmed
		s.setTable(&table, s.cells)
	}
}

// confirmStoredTable confirms a stored table of one cell whose directory has not been restored or
// rolled back. So the seeds of removed cells may stay silent.
func (s *CellSet) confirmStoredTable(ctx context.Context) {
	for sleepFor(ctx, retryDelay) {
		table, _ := s.GetTable()
		if !table.IsUnconfirmed {
			return
		}
		if table.Version == 0 {
			continue
		}
		result := s.CallDirectory(ctx, table.Entries[0].ID, wire.DirectoryRequest{Action: wire.DirectoryReadTableVersion})
		if result.Err == nil && !result.NeedsRepair && result.TableVersion == table.Version {
			s.setUnconfirmed(false)
			return
		}
		sleepFor(ctx, tableRepairInterval)
	}
}

// pollSource reads the table of source once, without a quorum, which a watch needs. Even a stored
// table may be an outdated one from a snapshot.
func (s *CellSet) pollSource(ctx context.Context, source *Client) {
	for {
		err := s.LoadTable(ctx, source)
		if table, _ := s.GetTable(); errors.Is(err, ErrWrongDirectory) || errors.Is(err, errUnverifiedSeed) && !table.IsUnconfirmed {
			s.first.logger.Error("ignoring a list of cells", "error", err)
			return
		}
		if err == nil || !sleepFor(ctx, hedgeDelay) {
			return
		}
		if table, _ := s.GetTable(); table.IsUnconfirmed {
			source.refusalLogLimiter.Do(func() {
				s.first.logger.Warn("refusing new and unknown session IDs until an etcd has the current list of cells, or all --seed-endpoints have answered",
					"endpoints", source.config.Endpoints, "error", err)
			})
		}
	}
}

func (s *CellSet) watchTable(ctx context.Context, source Cell) {
	var storedVersion atomic.Pointer[uint64] // nil until the first list
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		runMirror(ctx, newMirror(source.Client, tablePrefix, decodeTable), maps.Clone, func(tables map[string]*cell.Table) {
			var version uint64
			for _, table := range tables {
				version = max(version, table.Version)
				if err := s.AdoptTable(table); err != nil {
					source.Client.logger.Error("ignoring a list of cells", "error", err)
				}
			}
			storedVersion.Store(&version)
		})
	})
	for sleepFor(ctx, tableRepairInterval) {
		table, _ := s.GetTable()
		if version := storedVersion.Load(); version == nil || *version >= table.Version {
			continue
		}
		err := source.Client.ClaimIdentity(ctx, Identity{source.ID, table.ClusterName})
		if err == nil {
			err = source.Client.StoreTable(ctx, table)
		}
		source.Client.logger.Debug("replacing an outdated list of cells", "version", table.Version, "error", err)
	}
}
