// Opens a stream with every client at each URL in the arguments, and prints a line.
// The caller then kills the gateway, and every stream must raise.
import assert from "node:assert/strict";
import { checkAllClients } from "./clients.ts";

const rejections: Promise<void>[] = [];
for (const url of process.argv.slice(2)) {
  await checkAllClients(url, async (client) => {
    const stream = client.streamText(10_000);
    await stream.next();
    rejections.push(assert.rejects(Array.fromAsync(stream), Error, `a truncated stream from ${url} looks complete`));
  });
}
console.log(`${rejections.length} streams are open`);
await Promise.all(rejections);
