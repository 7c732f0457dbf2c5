// The JSON forms of the types in package overview.

interface Snapshot {
  time: string;
  health: "healthy" | "degraded" | "critical";
  total: Load;
  warnings: string[];
  nodes: Member[];
  gateways: Member[];
  coordinators: Member[];
  down_racks: string[];
  events: ClusterEvent[];
  digest: ClusterEvent[];
  event_totals: Record<EventKind, { count: number; max_seconds: number }>;
}

interface Member {
  name: string;
  kind: "node" | "gateway" | "coordinator";
  state: "ready" | "not_ready" | "draining" | "engine_stuck" | "unreachable" | "gone" | "drained";
  rack?: string;
  address?: string;
  admin_url?: string;
  fingerprint?: string;
  models?: string[];
  error?: string;
  exhausted?: string[];
  load?: Load;
}

interface Load {
  streams: number;
  max_streams: number;
  headroom: number;
  owned: number;
  backed: number;
  standing: number;
  repairing: number;
  same_rack: number;
  repair_backlog_bytes: number;
  held_bytes: number;
  reserved_bytes: number;
  memory_bytes: number;
}

type EventKind = "failure" | "refusal" | "failover" | "pause" | "rebuild" | "move" | "repair";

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
