// The JSON forms of the types in package overview.

interface Snapshot {
  time: string;
  total: Load;
  warnings: string[];
  nodes: Member[];
  gateways: Member[];
  events: ClusterEvent[];
}

interface Member {
  name: string;
  kind: "node" | "gateway";
  state: "ready" | "not_ready" | "draining" | "engine_stuck" | "unreachable" | "gone";
  rack?: string;
  address?: string;
  admin_url?: string;
  fingerprint?: string;
  error?: string;
  load?: Load;
}

interface Load {
  streams: number;
  max_streams: number;
  headroom: number;
  owned: number;
  backed: number;
  repairing: number;
  same_rack: number;
  repair_backlog_bytes: number;
  held_bytes: number;
  memory_bytes: number;
}

interface ClusterEvent {
  time: string;
  kind: "failover" | "move" | "pause" | "repair" | "failure";
  cause?: string;
  peer?: string;
  session_count: number;
  max_seconds: number;
}
