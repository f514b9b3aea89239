import { deepEqual } from "node:assert/strict";
import { createServer } from "node:net";
import { test } from "node:test";
import { post } from "../src/client/http.js";
import { setbackOf } from "../src/client/retry.js";

test("a refusal before the handshake is told from a hang-up, and from a port where nobody listens", async () => {
  const setbacks: string[] = [];
  for (const answer of [[21, 3, 3, 0, 2, 2, 80], []]) {
    const server = createServer((socket) => socket.once("data", () => socket.end(Uint8Array.from(answer))));
    await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
    const url = `https://127.0.0.1:${(server.address() as { port: number }).port}`;
    const ask = () => post(url, "/v1/payments", Uint8Array.of(1)).then(String, setbackOf);
    setbacks.push(await ask());
    await new Promise((resolve) => server.close(resolve));
    setbacks.push(await ask());
  }
  deepEqual(setbacks, ["shut", "unreachable", "broken", "unreachable"]);
});
