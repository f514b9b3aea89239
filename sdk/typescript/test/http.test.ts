// What stands between a client and a server.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import net from "node:net";
import { test } from "node:test";
import { call, refusesCursor } from "@tallyline/sdk";
import { fetchTime } from "../src/client/archives.js";
import { frames, post } from "../src/client/http.js";
import { Scope } from "../src/client/time.js";
import { liar, says } from "./liar.js";

/** Each way in which the SDK asks a server. */
const requests = (server: string): (() => Promise<unknown>)[] => [
  () => call(server, "/v1/status"),
  () => call(server, "/v1/accounts/a", { method: "PUT", token: "secret" }),
  () => post(server, "/v1/payments", Uint8Array.of(1)),
  () => frames(server, "/v1/accounts/a/receipts", new AbortController().signal).next(),
];

test("no redirect is followed", async (t) => {
  let visits = 0;
  const location = await liar(t, (response) => says(200, ++visits)(response));
  for (const status of [301, 302, 307, 308]) {
    const server = await liar(t, (response) => response.writeHead(status, { location }).end());
    for (const ask of requests(server)) await rejects(ask, { code: "unreachable", message: /redirect/ });
  }
  equal(visits, 0);
});

test("a proxy's page is no answer, whatever its status", async (t) => {
  for (const status of [200, 403, 404, 502]) {
    const server = await liar(t, (response) =>
      response.writeHead(status, { "content-type": "text/html" }).end("<html>"),
    );
    for (const ask of requests(server))
      await rejects(ask, { code: "unreachable", retry: true, message: /proxy/ });
  }
  const balancer = await liar(t, says(502, { message: "Bad gateway" }));
  for (const ask of requests(balancer)) await rejects(ask, { code: "unreachable", retry: true });
});

test("a cursor is given up when the archive or a proxy refuses it, and not for an outage", async (t) => {
  const refused: number[] = [];
  for (const status of [400, 414, 431, 502, 503]) {
    const server = await liar(t, (response) => response.writeHead(status).end());
    if (await call(server, "/").catch(refusesCursor)) refused.push(status);
  }
  deepEqual(refused, [400, 414, 431]);
  ok(await call(await liar(t, says(400, { code: "malformed" })), "/").catch(refusesCursor));
});

test("no single archive can say that the clock is fast", async (t) => {
  const [slow, right] = await Promise.all([0, 7].map((now) => liar(t, says(200, { now }))));
  const [down, { signal }] = [await liar(t, says(503, {})), new AbortController()];
  equal(await fetchTime([slow, down, down] as string[], signal), undefined);
  equal(await fetchTime([slow, right, down] as string[], signal), 7n);
});

test("a new pass that is voided at once is a reason to try again", async (t) => {
  const server = await liar(t, says(401, { code: "pass_needed", retry: false }));
  const passes = {
    current: () => "old",
    replace: async () => "new",
    vet: () => {},
    handleSilence: () => {},
    vetted: async () => {},
  };
  const { signal } = new Scope().showing(passes);
  await rejects(call(server, "/v1/accounts/a", { signal }), { code: "pass_needed", retry: true });
});

test("once Node has abandoned an address for being far away, it gives each one longer", async (t) => {
  const usualMs = net.getDefaultAutoSelectFamilyAttemptTimeout();
  t.after(() => net.setDefaultAutoSelectFamilyAttemptTimeout(usualMs));
  const attemptMsAfter = async (code: string) => {
    const cause = { code, errors: [{ code }, { code: "ENETUNREACH" }] };
    t.mock.method(globalThis, "fetch", () => Promise.reject(new TypeError("fetch failed", { cause })));
    await rejects(post("a", "/v1/payments", Uint8Array.of(1)), { message: new RegExp(code) });
    return net.getDefaultAutoSelectFamilyAttemptTimeout();
  };
  deepEqual([await attemptMsAfter("ECONNREFUSED"), await attemptMsAfter("ETIMEDOUT")], [usualMs, 2000]);
});
