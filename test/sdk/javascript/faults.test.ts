import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { checkAllClients, type Client, clientFactories, createSettings } from "./clients.ts";
import { Cluster } from "./cluster.ts";

// Runs check for every client, both directly and through nginx.
async function checkAllRoutes<T>(cluster: Cluster, check: (client: Client) => Promise<T>): Promise<T[]> {
  const urls = [cluster.gateway.url, await cluster.startNginx()];
  return (await Promise.all(urls.map((url) => checkAllClients(url, check)))).flat();
}

describe("faults", { concurrency: 4 }, () => {
  test("a result arrives after its padding", async (t) => {
    // 900 tokens take 22.5 s, and padding starts after 20 s.
    const texts = await checkAllRoutes(await Cluster.start(t), (client) => client.generateText(900));
    assert.ok(texts[0]!.length > 4000);
    assert.equal(new Set(texts).size, 1);
  });

  test("a stream continues after a keep-alive", async (t) => {
    // A token takes 6.7 s, and a keep-alive follows 5 s of silence.
    const cluster = await Cluster.start(t, "--token-rate=0.15");
    const texts = await checkAllRoutes(cluster, async (client) => (await Array.fromAsync(client.streamText(2))).join(""));
    assert.match(texts[0], /^( [a-z]{4}){2}$/);
    assert.equal(new Set(texts).size, 1);
  });

  for (const [name, injectFault, expectedMessage] of [
    ["a lost session", (cluster: Cluster) => cluster.killAllNodes(), /every replica/],
    ["a drained gateway", (cluster: Cluster) => process.kill(cluster.gateway.pid), /shutting down/],
    ["a killed gateway", (cluster: Cluster) => cluster.killGateway(), /./],
  ] as const) {
    test(`${name} after padding makes every request raise`, async (t) => {
      const cluster = await Cluster.start(t, "--drain-timeout=1s");
      const startTime = Date.now();
      const failures = checkAllRoutes(cluster, async (client) => {
        await assert.rejects(client.generateText(10_000));
        assert.ok(Date.now() - startTime >= 22_000, "the request failed before the fault");
      });
      await Promise.all([failures, setTimeout(22_000).then(() => injectFault(cluster))]);
    });

    test(`${name} makes every stream raise`, async (t) => {
      const cluster = await Cluster.start(t, "--drain-timeout=1s");
      const streams = await checkAllRoutes(cluster, async (client) => {
        const stream = client.streamText(10_000);
        await stream.next();
        return stream;
      });
      injectFault(cluster);
      await Promise.all(streams.map((stream, index) => assert.rejects(Array.fromAsync(stream), { message: expectedMessage }, `stream ${index}`)));
    });
  }

  for (const [name, createClient] of Object.entries(clientFactories)) {
    test(`${name} streams through nginx and the owner's SIGKILL`, async (t) => {
      const cluster = await Cluster.start(t);
      let sessionId = "";
      const client = createClient(createSettings(await cluster.startNginx(), async (...request) => {
        const response = await fetch(...request);
        sessionId = response.headers.get("Tandem-Session-Id")!;
        return response;
      }));
      const expected = await client.generateText(80);
      const texts: string[] = [];
      for await (const text of client.streamText(80)) {
        // killOwner fails if nginx has buffered the stream until its end.
        if (texts.push(text) === 10) await cluster.killOwner(sessionId);
      }
      assert.ok(texts.length > 70);
      assert.equal(texts.join(""), expected);
    });
  }
});
