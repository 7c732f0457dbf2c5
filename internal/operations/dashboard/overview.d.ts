// The JSON forms of the types in package overview.

interface Snapshot {
  time: string;
  health: "healthy" | "degraded" | "critical";
  total: Load;
  warnings: string[];
  notes: string[];
  cells: Cell[];
  omitted_cells?: string[];
  tenants: Tenant[];
  store?: { name: string; available: boolean; objects: number; bytes: number };
  nodes: Member[];
  gateways: Member[];
  coordinators: Member[];
  down_racks: string[];
  events: ClusterEvent[];
  digest: ClusterEvent[];
  event_totals: Record<EventKind, { count: number; max_seconds: number }>;
}

interface Cell {
  name: string;
  state: "joining" | "active" | "leaving" | "draining";
  has_quorum: boolean;
  node_count: number;
  ready_node_count: number;
  coordinator_count: number;
  ready_coordinator_count: number;
  down_racks: string[];
  total: Load;
}

interface Tenant {
  name: string;
  streams: number;
  context_bytes: number;
  errors: Partial<Record<EventKind, number>>;
}

interface Member {
  name: string;
  kind: "node" | "gateway" | "coordinator";
  state: "ready" | "not_ready" | "draining" | "engine_stuck" | "unreachable" | "gone" | "drained";
  cell?: string;
  rack?: string;
  address?: string;
  admin_url?: string;
  fingerprint?: string;
  models?: string[];
  error?: string;
  problems?: string[];
  exhausted?: string[];
  load?: Load;
}

interface Load {
  streams: number;
  max_streams: number;
  queue?: { count: number; longest_seconds: number; resource?: string };
  headroom: number;
  headroom_resource?: string;
  owned: number;
  backed: number;
  standing: number;
  repairing: number;
  deferred: number;
  protected?: number;
  same_rack: number;
  repair_backlog_bytes: number;
  held_bytes: number;
  log_bytes: number;
  reserved_bytes: number;
  memory_bytes: number;
}

type EventKind = "failure" | "interruption" | "stall" | "refusal" | "throttle" | "cache_loss" | "failover" | "pause" | "rebuild" | "move" | "repair" | "departure" | "outage";

interface ClusterEvent {
  time: string;
  kind: EventKind;
  cause?: string;
  peer?: string;
  session_count: number;
  max_seconds: number;
}

interface Session {
  id: string;
  tenant?: string;
  cell?: string;
  request?: { id: string; time: string; refusal?: string };
  state: string;
  failure?: string;
  protection?: string;
  standby?: string;
  complete_copies: number;
  replicas: Replica[];
  events: SessionEvent[];
}

interface Replica {
  role: string;
  node?: string;
  rack?: string;
  error?: string;
  last_event_id: number;
  context_tokens: number;
}

interface SessionEvent {
  time: string;
  kind: EventKind | "shortage";
  cause?: string;
  peer?: string;
  seconds: number;
}
