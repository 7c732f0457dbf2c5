// Starts a cluster of real processes for one test.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

const tandemPath = join(import.meta.dirname, "../../../../bin/tandem");

/**
 * @param {import("node:test").TestContext} t
 * @param {string[]} flags
 */
export async function startCluster(t, ...flags) {
  const directory = mkdtempSync(join(tmpdir(), "tandem-dashboard-"));
  // No test needs the detection of a silent node, and the browser can keep a healthy one from its CPU.
  const defaultFlags = [`--dir=${directory}`, "--port=0", "--nodes=3", "--block-size=256", "--memory=256MiB", "--token-rate=10", "--suspect-timeout=2s"];
  const launcher = spawn(tandemPath, ["cluster", ...defaultFlags, ...flags], { stdio: ["ignore", "ignore", "inherit"] });
  const exited = once(launcher, "exit");
  t.after(async () => {
    launcher.kill();
    await exited;
    rmSync(directory, { recursive: true });
  });
  const manifestPath = join(directory, "cluster.json");
  while (!existsSync(manifestPath) && launcher.exitCode === null) await setTimeout(20);
  /** @type {Record<string, {name: string, pid: number, url: string, admin_url: string}[]>} */
  const { gateways, nodes, coordinators } = JSON.parse(readFileSync(manifestPath, "utf8"));

  return {
    apiUrl: gateways[0].url,
    dashboardUrls: gateways.map((gateway) => gateway.admin_url),

    /** @param {string[]} commandArguments */
    runTandem: (...commandArguments) => execFileSync(tandemPath, [...commandArguments, `--dir=${directory}`], { encoding: "utf8" }),

    /** @type {(signal: NodeJS.Signals, ...names: string[]) => void} */
    sendSignal(signal, ...names) {
      for (const member of [...gateways, ...nodes, ...coordinators]) {
        if (names.includes(member.name)) process.kill(member.pid, signal);
      }
    },

    /**
     * Returns the HTTP status. The stream is read in the background.
     * @param {string} id
     */
    async createSession(id, maxTokens = 10000, prompt = "Hello") {
      const body = JSON.stringify({ id, model: "fake", prompt, max_tokens: maxTokens });
      const response = await fetch(`${gateways[0].url}/v1/sessions`, { method: "POST", body });
      response.text().catch(() => {}); // The stream breaks when the cluster stops.
      return response.status;
    },

    /** @type {(id: string) => Promise<{state: string, owner: string, buddies: string[], standby: string, last_event_id: number}>} */
    getSession: async (id) => (await fetch(`${gateways[0].url}/v1/sessions/${id}`)).json(),
  };
}
