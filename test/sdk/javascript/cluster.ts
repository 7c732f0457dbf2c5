// Starts a cluster of real processes, and nginx in front of it, for one test.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect, createServer } from "node:net";
import { tmpdir, userInfo } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";

const tandemPath = join(import.meta.dirname, "../../../bin/tandem");

export async function waitUntil(description: string, condition: () => boolean | Promise<boolean>): Promise<void> {
  for (const deadline = Date.now() + 60_000; !(await condition()); await setTimeout(20)) {
    assert.ok(Date.now() < deadline, `timeout while waiting until ${description}`);
  }
}

function isReady(url: string): Promise<boolean> {
  return fetch(`${url}/readyz`).then((response) => response.ok, () => false);
}

// Leaves the port in TIME_WAIT, in which the kernel assigns it to no other listener.
async function findFreePort(): Promise<number> {
  const server = createServer((socket) => socket.end()).listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(connect(port, "127.0.0.1").resume(), "close");
  await once(server.close(), "close");
  return port;
}

interface Member {
  name: string;
  pid: number;
  url: string;
  command: string[];
}

export class Cluster {
  gateway!: Member;
  nodes: Member[] = [];
  #directory = mkdtempSync(join(tmpdir(), "tandem-sdk-"));
  #stopFunctions: (() => unknown)[] = [];

  // The cluster stops when testContext ends.
  static async start(testContext: TestContext, ...flags: string[]): Promise<Cluster> {
    const cluster = new Cluster();
    testContext.after(() => cluster.#stop());
    const manifestPath = join(cluster.#directory, "cluster.json");
    cluster.#startProcess(tandemPath, "cluster", `--dir=${cluster.#directory}`, "--port=0", "--nodes=3", "--block-size=256", "--memory=64MiB", ...flags);
    await waitUntil("the cluster is ready", () => existsSync(manifestPath));
    const { gateways, nodes } = JSON.parse(readFileSync(manifestPath, "utf8"));
    return Object.assign(cluster, { gateway: gateways[0], nodes });
  }

  #startProcess(...[program, ...programArguments]: string[]): void {
    const child = spawn(program, programArguments, { stdio: ["ignore", "ignore", "inherit"] });
    const exited = once(child, "exit");
    this.#stopFunctions.unshift(() => child.kill() && exited);
  }

  async #stop(): Promise<void> {
    for (const stopProcess of this.#stopFunctions) await stopProcess();
    rmSync(this.#directory, { recursive: true });
  }

  // Returns the proxy's URL. Only paths differ from nginx's defaults.
  async startNginx(): Promise<string> {
    const address = `127.0.0.1:${await findFreePort()}`;
    const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((name) => `${name}_temp_path ${name};`);
    writeFileSync(join(this.#directory, "nginx.conf"), `
      daemon off; pid nginx.pid; user ${userInfo().username};
      events {}
      http {
        access_log off; ${temporaryPaths.join(" ")}
        server { listen ${address}; location / { proxy_pass ${this.gateway.url}; } }
      }`);
    this.#startProcess("nginx", "-p", this.#directory, "-c", "nginx.conf", "-e", "stderr");
    await waitUntil("nginx is ready", () => isReady(`http://${address}`));
    return `http://${address}`;
  }

  async killOwner(sessionId: string): Promise<void> {
    const status = await (await fetch(`${this.gateway.url}/v1/sessions/${sessionId}`)).json();
    assert.equal(status.state, "generating");
    process.kill(this.nodes.find((node) => node.name === status.owner)!.pid, "SIGKILL");
  }

  // Stops every node before it kills any, so that none takes over.
  killAllNodes(): void {
    for (const signal of ["SIGSTOP", "SIGKILL"]) {
      for (const node of this.nodes) process.kill(node.pid, signal);
    }
  }

  killGateway(): void {
    process.kill(this.gateway.pid, "SIGKILL");
  }

  async restartGateway(): Promise<void> {
    this.killGateway();
    await waitUntil("the gateway has exited", async () => !(await isReady(this.gateway.url)));
    this.#startProcess(...this.gateway.command, "--log-level=error");
  }
}
